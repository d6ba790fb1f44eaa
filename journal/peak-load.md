# Peaks in the load tool

The load tool had one constant rate, and preloaded only `kv`. The peak run needs steps, a moving hot runtime, and about
4 GiB on each of 40 machines with 25 replicas: 172 MB for the mean runtime. [load.md](../docs/load.md#peaks) has the flags.
All times are from single runs on four cores of a shared machine.

## Rates

Each runtime's arrivals are a Poisson process with a piecewise constant rate. A draw that passes the next change restarts
there. With one piece this makes the same draws as before: five sets of old flags gave equal bytes, and a test pins one hash.
Thinning a process of the highest rate would have needed a second path for that.

The steps are in the trace's header, so a check and a report need no flag. A step keeps the worst p99 of each of its own
seconds. The report's intervals would not do: merging shifts them by whole seconds, and a step may start within one.

## Preloaded state

`pharmacy` and `cohorts` take no text, so their rows cannot be large. Only the last option was built; the others are estimates.

| Option | Setup transactions | Drawback |
| --- | --- | --- |
| Equal bytes in every runtime, with the longest IDs | Over 15 million | Twice the setup or more, and unrealistic keys |
| Texts of 64 KiB in `claims` and `kv` | 0.1 million | The tries stay tiny, and half of the runtimes empty |
| 200,000 records in every runtime, with 1,500 bytes of text where it fits | 8 million | Runtimes differ in bytes by a factor of 27 |

| Application | Keys and values of a record, bytes | The model's heap for 200,000, MiB |
| --- | --- | --- |
| `claims` | 1,695 | 107 |
| `kv` | 1,519 | 37 |
| `pharmacy` | 137 | 73 |
| `cohorts` | 62 | 35 |

That is 3.97 GiB for 25 replicas of the mean runtime, without the engine's rows, the trie and the logs.

| Change | Before | After |
| --- | --- | --- |
| The model keeps a claim's note unexpanded | 393 MiB for each `claims` runtime | 107 MiB |
| A generator skips other shards' setup lines unparsed. It does so after the start time is fixed, which was 6 s ahead | 6.4 s for 1 of 12 | 1.4 s |

Two more changes came from reading the code. Setup lines run 4,096 at a time, so a consent could overtake the creation of
its cohort; a barrier line now separates them. An audit's 37 scans of 1,000 rows would carry up to 64 MiB each with large
texts; their limit now shrinks with the text size.

## Results

- The peak run's trace has 12.5 million lines and 2.1 GB. Generating it into a pipe takes 16 s.
- A setup of 40,000 records took 3.6 s on a network of ten nodes that shared the four cores. The full size has not run yet.
- One `claims` runtime on that network, with 20,000 tx/s for 5 s between steps of 500: goodput 9,842 tx/s, normal after 5 s,
  and a correct history. The generator shared the cores and lagged by up to 4.3 s, so this tests the report, not the product.

The preload's records of executed transactions expire minutes later. Their deletion can fall into the timed phase.
