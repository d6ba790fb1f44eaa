# Engine 4's rows: timed keys, compact keys and a split write-log hash

## Problem

Under engine 3, every caller-chosen key is permanent and costs 157 bytes of quota. A gateway at 4,600 calls/s fills its quota
within three days, and then refuses every call. Each key is also a write at a random position of the trie, which costs ten times
as much CPU as a simple call. Finally, the write log has one hash, so whoever verifies a round's application rows must also
see its roles, keys and secret.

## Measurement

`BenchmarkKeys` executes a million calls that rewrite one row, in rounds of 250 on a real store with the default cache, pinned to
one core of a shared machine. It counts the process's CPU time for executing, applying, hashing and committing. Timed keys are up to
200 ms old. The variants alternated three times.

| Key | Engine | CPU for a call, µs | Row, bytes | Write log for a call, bytes |
| --- | --- | --- | --- | --- |
| None | 3 | 4.7, 4.1, 3.2 | | 43.4 |
| None | 4 | 4.2, 4.1, 3.5 | | 43.5 |
| Transient | 3 | 51.1, 46.8, 47.3 | 141 | 191.4 |
| Permanent | 3 | 53.5, 49.1, 42.4 | 141 | 191.6 |
| Timed | 4 | 7.7, 9.8, 8.5 | 83 | 132.5 |
| Permanent | 4 | 35.5, 41.8, 39.4 | 77 | 126.8 |

So the smaller row alone saves about a fifth, and the order by time saves most of the rest. The split hash and the window's row are
within the noise. The run covers 216 s of round time, so it deletes no bucket. Keys whose times are spread over the whole window
would be random writes within that window; neither case was measured.

## Timed keys

| Option | Verdict |
| --- | --- |
| The time inside the key's text, such as `timed:1700000000:name` | No interface would change, but an existing permanent key of that form would become another key, and execute again |
| A field of its own, which the key hash covers | Chosen. An older gateway refuses the unknown header |
| Refuse a key older than the present window | Executes again once governance raises the window |
| A window start in the state that never decreases | Chosen. One more write in each round makes the bound exact; rows go in buckets of 65,536 ms |
| A signature domain that engines 2 and 3 refuse | Needs rules in the pool and in every client, and a call that spans the upgrade changes its kind |
| Set `is_transient` too | Chosen. Engines 2 and 3 see a transient key with a true first attempt. Engine 4 also searches the generations for times up to 10 minutes after its first round |
| A new outcome for a time in the future | The call could execute later, after its successors, and older clients would take the code for a rejection |
| Refuse a time in the future before execution | Chosen. Clients allow one minute of skew. A time after the expiry is malformed, and the expiry is at most 10 minutes ahead, so that is the replicated bound |

The window is at least 10 minutes, although `key_window` may be one second. Otherwise a generated key would expire while its
transaction waits, or whenever the client's clock is slightly behind.

Timed keys of accounts without a role count against the existing quota of the newer generation. A row outlives its counter by at
most a few generations, so they are bounded without a counter for each bucket.

A timed key has a hazard that a permanent one lacks: a caller who reads the clock at each attempt gets a new key each time. No
interface therefore supplies the time for a caller's key.

That hazard is also why **`maren submit` still derives transient keys**. A line's time would exist only in the state directory. If
that is rolled back, today's derived key still finds its first execution within the window, whereas a timed one would execute again.
The run's start as the time of all lines avoids that, but then a run cannot outlast the window. This is reasoning, not a test result.

## Compact rows

The store key has 20 bytes of a hash of the account and the key hash, instead of both. Suppressing another account's call needs a
second preimage of 160 bits. The value has 16 bytes of the call hash, which is keyed and only separates one account's calls under one
key. The transaction ID stays whole, because the receipt is fetched by it. Existing rows are not rewritten, so a permanent key has
four lookups; three of them end at once in a runtime that began under engine 4.

**A permanent key is still a random write.** Rows ordered by a serial number need a local index from hash to number. A missing entry
executes a call twice, so the index must be rebuilt after every crash and checkpoint sync before the node votes. A prototype saved
38% of a follower's store. It was not built here, because it belongs into the store and needs tests with power losses.

## The write-log hash

docs/execution.md has the formula. The application's writes are one contiguous span of the encoded log, so both hashes read the
bytes in place, and the encoding stays canonical. A log shows its form by having an `application_salt`, so `CheckRoundData` needs no
descriptor, and separate domains keep the two forms apart. The hash of the engine's part covers the span's offset, and so the pair
covers every byte.

## Checks

- The serial model has engine 4, with upgrades from versions 1 to 3 and a changing window. It never deletes a timed key.
- `TestKeysOfAllKindsExecuteOnceAcrossUpgrades` repeats every key in every round. The pinned hashes of engines 2 and 3 are unchanged.
- Five mutations each failed a test: a window start that may decrease, no lookup in the generations after an upgrade, no deletion,
  no lookup of engine 3's permanent keys, and one salt for both hashes.
- On real processes, `TestTimedKeysThroughTheGateway` lowers and raises the window by governance, and `TestInterfacesConform` shares a
  timed key among all four interfaces, also after a retirement.
- The model's 14 seeds of a short run gave no full round under engine 4, so it has 28.

## Done

1. Timed keys in the engine, the Go and TypeScript clients, `maren tx` and the gateway. `tx` generates them.
2. The split write-log hash, with `SplitWriteLog` and `CheckApplicationWrites` in Go.
3. Permanent keys in 77 bytes.
4. `key_time` in the lines of `maren submit`, and timed keys in the load generator.
5. The records of timed keys in a gateway and in `submit` are ordered by the key's time, so they need no age index. Deleting one is
   always safe, since the runtime replays the key or refuses it. A gateway deletes it when the window ends: at 4,600 calls/s it holds
   17 million records instead of 2.8 billion. `submit` waits 30 days and spares the present file, because running it again must
   print the same outcomes.
6. The upgrade, recovery and crash tests send both kinds of keys under load, and repeat a tenth of the keyed calls.

## Remaining

1. Permanent and transient keys are random writes. `submit` derives transient ones, which are bounded too.
2. Serving `ApplicationWrites` to a reader is in [stream-of-changes.md](stream-of-changes.md), which also hashes them in chunks.
3. The hashes of engine 4 are not pinned, because it is unreleased. Pin them with `hashComparedRounds` for the release.
4. A runtime that takes over another's key rows must copy the spaces `l` and `m` too, with the window's row.
5. The load generator repeats a call right after its receipt, so few repetitions cross an upgrade on real processes.
