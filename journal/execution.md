# Execution: one SDK for two engines

## Problem

The same application source has to run natively and in WebAssembly, validate arguments strictly, and
cost little beside a batched signature check (about 20 µs). A throwaway prototype had shown that JSON
decides this: a claim took 17 µs natively and 140 µs in wazero with `encoding/json`, against 2.9 and
19 µs with a codec written for it. `encoding/json` also accepts repeated fields and wrong letter case.

## Codec

| Option | Verdict |
| --- | --- |
| `encoding/json` and checks after it | Too slow, as above |
| Generated codecs | Not built: a generation step in every member's project |
| A schema compiled from struct tags at initialization, addressing fields by offset | Chosen |

The usual cache of schemas by type does not work: a guest's memory is reset after each transaction, so
every transaction would fill it again. That is why tables and events are package-level generic values.
The constraint made the API typed, too.

## Write sets

`BenchmarkClaims`, builtin engine, 512 transactions with 200-byte notes, without the store. One pinned
virtual core of a shared AMD EPYC machine, load average about 2.

| Writes of a transaction and of its round | Execution, µs per transaction | With signatures and hashes, tx/s |
| --- | --- | --- |
| Two nested B-tree buffers (commit 00202da; one run) | 14.8 | 28,700 |
| Hash maps, ordered only from the first scan on (three runs) | 9.6–11.7 | 32,600–34,000 |

The prototype's roofline of 53,000 tx/s counted little but the signature. What remains here is spread
over allocation, the state's lookups, and sorting and encoding the write log.

## Cold reads

On a 50 GB state a read from disk takes about 0.35 ms, which caps serial execution near 2,500 reads per
second. Once reads are slow, the builtin engine executes later transactions on 16 goroutines and discards
their effects, and the WebAssembly engine reads the keys of its 16 waiting transactions concurrently.
With a simulated 1 ms first read of each row, a batch of 512 claims took (one run, load average above 60):

| Engine | Serial, ms | Overlapped, ms |
| --- | --- | --- |
| builtin | 941 | 199 |
| wasm | 943 | 346 |

This was not measured on a real disk. Both engines have since come to read predicted keys in advance, and
to overlap the slow reads; see [parallel-execution.md](parallel-execution.md).

## Smaller decisions

- Role methods run in the engine, so no member's code can change who may read a runtime.
- Executed IDs are pruned by deleting whole key prefixes, which needs no reads. The list of prefixes is
  bounded by the parent's time plus the longest lifetime; a bound by the new time alone would list 1,300
  prefixes for each idle day.
- A round is full only through executed transactions. Otherwise a proposer could excuse censorship by
  padding its batches with expired ones.

## Failure

`Table.Scan` returned rows of another prefix when its start lay above its prefix. The property test that
compares concurrent with serial execution found it on its first run.
