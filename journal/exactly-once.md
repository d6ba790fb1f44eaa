# Executing once and in order, through every interface

## The problem

The network executed each signed transaction once, but the tools around it did not execute each *call* once.

- `tx` advised `receipt fetch` after an unknown outcome. During a halt that exited with status 1, documented as "has not
  executed", and the repeated command executed a second time.
- Two gateways of one account each executed the same key.
- `submit` repeated a file that was renamed or reformatted, and skipped a line of today's file that equalled one of yesterday's.
- Of 1,000 pairs of `consent` and `withdraw` in one file, 655 subjects stayed consented. The ordered mode did 17 lines a second.

## What is one call

| Option | Result |
| --- | --- |
| Hash the compact bytes, as before | Sorted members, or `\u00fc` for `ü`, make another call |
| RFC 8785 | It rounds to 53 bits, so two amounts can share a hash. It also equates `1` with `1.0`, which the SDK rejects |
| RFC 8785 for strings and objects, exact digits for numbers | Chosen |

The canonical form is only hashed. The runtime still gets the arguments as written. The vectors in
`client/testdata/interface_vectors.json` were computed outside both clients.

The secret is a hash of the account's seed. A signature of a fixed message would have suited keys that cannot be exported, but
only if every Ed25519 signer were deterministic.

## The runtime's keys do not replace the stored transaction

The first plan was to store only the time of the first attempt, and sign again after a crash. That loses two things. A runtime
on engine version 1 has no keys. And a run that is resumed the next morning is past the key window, so all of its 8,192 lines in
flight would be unknown, where the stored bytes decide each one exactly. So a record holds both:

1. The stored transaction is sent again, or looked up in the rounds of its lifetime.
2. If those rounds are pruned, a keyed call is signed again with its original time, and the runtime decides.
3. `submit` resets that time only if every earlier attempt provably expired, and only for a key that it derived. A
   caller-chosen key may have executed through another client meanwhile. At first `submit` reset the time of those too, so
   such a line executed again once the runtime had forgotten the key.

`tx` needs the same without a state directory, which parallel commands could not share and which would keep patients'
arguments. Its token holds the nonce and the times, from which the same command signs the same bytes.

## A repeated file or a new one

No property of the content separates the two: a daily file with one `increment` is the same every day.

| Option | Why not |
| --- | --- |
| Identify a run by the content's digest | Skips today's equal file, with exit status 0 |
| Identify it by the path | That was the fault |
| One database of all lines in the home | Its lock forbids parallel runs, and any two files with one equal line would stop |
| Index the digest of each file, and look up each prefix of a new one | Built first. It found renamed and extended files, but not the likeliest case: one line corrected and saved under a new name |
| Inode and modification time for "unchanged", and a sample of 12 lines for files with other names | The last 20 of 100 lines, saved under a new name, executed again with exit status 0 |
| The same, and the new file's sample is also looked up in 8 bytes for each line of the earlier files | Two exports that overlapped by less than half of each executed their shared lines twice |
| Also look up every line of the new file in those 8 bytes | Not built. It reads up to 256 MiB, and one equal line would stop |
| Also store a hash of each aligned window of 8 lines, and look up the new file's window at every offset, as rsync does | Chosen |

Any 15 consecutive lines contain an aligned window, so that detection is certain. Exports with an inclusive boundary overlap by
less, so the prefixes and suffixes of 1 to 14 lines are stored too. A prefix matches only a suffix, which lets daily files have a
short common header. The index grows by 1 byte for each line, and a submission reads at most 32 MiB more. Shared lines that are
scattered through two otherwise different files still count as new calls. The hashes of a million lines took 0.23 s on a busy
machine (`go test -run '^$' -bench Sequence ./internal/frontend/bulk`), against about 35 s to submit them.

Equal lines are numbered from the start of a file, so `--resume` took the unsent remainder of an interrupted file for its executed
start. Those 8 bytes also count equal lines, and such a remainder is refused.

`--new` must not start a second run when an interrupted command is simply repeated, so it is refused for a version of a file
that it has already started.

Format version 1 identified a line by its spelling, and dropped the arguments once it had an outcome. Its records can
therefore be converted only with the original file at hand. If successful records match no line while some lines match no record,
even `--resume` is refused.

## Order

Each line names the previous line's transaction, unless that already has its outcome. One goroutine signs and stores the lines in
order, so the stored chain never has a hole. If a transaction expires, its successors can never execute; the pass drains and
signs them again. New lines wait until the transactions of an interrupted run have ended. They could have joined that chain, but
would then wait a further 90 s whenever it turns out to have expired.

100,000 deposits on a default devnet, alternating, on 8 cores that other work kept at a load of 59 to 100:

| | Wall time, s | CPU time of `submit`, s | Adjacent lines out of order |
| --- | --- | --- | --- |
| 0befe2f, unordered | 35.3, 24.9, 25.2 | 23.7, 20.7, 22.7 | 82,079, 81,732, 82,327 |
| Ordered | 41.7, 33.2, 59.9 | 25.8, 23.8, 29.8 | 0 |
| `--unordered` | 36.2, 28.1, 60.8 | 24.5, 23.3, 29.1 | 77,634, 77,379, 75,233 |

The ordered rate was 85%, 75% and 42% of the earlier unordered one. In the third set the unordered run was as slow, so the order
was not the cause. The signing goroutine takes about 80 µs of CPU time for a line, which bounds one run at roughly 12,000 lines a
second.

The busy machine had hidden that bound. On an idle one with 32 cores, 200,000 deposits, alternating with the release:

| Lines a second | Release, unordered | Ordered | Ratio of the medians |
| --- | --- | --- | --- |
| One goroutine reads the record, builds, signs and stores | 34,030, 37,678, 38,138 | 11,662, 11,996, 11,793 | 0.31 |
| Records read on a goroutine of their own, and signatures made concurrently | 32,400, 34,605, 33,737 | 24,153, 28,052, 29,089 | 0.83 |

The two changes were not timed separately; in the profile they were 28% and 23% of that goroutine, and the write left it too. A
successor needs only its predecessor's ID, which does not cover the signature. Storing the unsigned body and signing it when it is
sent would have been simpler, but then `submit` would sign whatever someone writes into its state directory.

One run that resumed right after an upgrade did only 250 lines a second for 25 s. Two repetitions did not, and the cause is not known.

## Keys that are not UTF-8

A second field such as `key_base64` is the usual answer, but a program that passes the last `key` as `after` would still lose
rows. Unpaired surrogates do not survive Go's decoder or a URL. An escape that starts with U+FFFD keeps every key a string, changes
almost no valid key, and repairs such programs unchanged.

## Claims of one node

- **Freshness.** A block ahead of the local clock used to count against its node, which left the partitioned host as the only
  acceptable one. Now it counts against the clock. Remembering only the newest block time is not enough: once the slow clock reaches
  that time, the same block looks fresh again. So the bound advances with the monotonic clock. Reading by that bound instead of
  failing was rejected, because nothing then limits the real time from above.
- **Routing.** Requiring a block of the last 10 s would stop all transactions of a client whose clock is 15 s fast. Asking a third
  of 100 validators in turn does not fit the timeout. A stale answer now starts one parallel survey, and a minute is the hard limit.
- **Pages.** The gateway could remember open reads by their last key, and so repair `after`. But two readers collide, and a new read
  would silently get an old round. The token holds the round and its two holders, and so works on any gateway.
- **Cursors** without a stream stay valid, since consumers have stored them. They are checked only for naming a position that exists.

## What the keys cost

`bench/interfaces`, 100,000 deposits on an idle machine with 32 cores, alternating with the release, in seconds:

| Interface | 0befe2f | dffc0e0 |
| --- | --- | --- |
| Go client, without keys | 3.31, 3.25, 3.02 | 3.16, 3.23, 3.21 |
| Gateway, now with a key in every transaction | 4.16, 4.17, 3.53 | 5.59, 4.71, 4.91 |
| `submit`, now with keys and in order | 4.59, 3.32, 3.11 | 4.68, 4.36, 4.36 |
| `export` of 300,090 entries | 1.12, 1.15, 1.01 | 1.63, 1.69, 1.46 |

One call at a time is unchanged. The slower export was not profiled.
