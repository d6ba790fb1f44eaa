# Independent check: a new user

The check was made without having written the code. It followed the guides word for word, ran the
devnet commands in several orders and topologies, and replayed hand-written traces. A separate model
of `kv` and of the history rules, written from the contract alone, found no wrong answer under either
engine. The machine had 8 cores and a load average of 120 to 200 throughout.

## A node with many runtimes did not recover from overload

`devnet up --trace` granted 12,060 roles in 40 runtimes on six compute nodes. After 110 s it had not
ended. One node had stayed at round 7 of a runtime while the validators were at round 18, and 59% of
its CPU time went to signatures of forwarded transactions.

Repetitions have a budget for each node and runtime, which had been taken to rule out amplification.
But the receiver verified every copy, and a node that is behind the feed finds all its transactions overdue.

| Change | Duration |
| --- | --- |
| None | Stopped after 110 s |
| A peer's copy of a pooled or executed transaction is not verified again | 66 s |
| Also, a block goes only to the replicas that it concerns, and to all of them at once | 18 s; 25 s in a second run |

The first guess, that signatures were the whole cause, was wrong. Without them the node still fell
behind, because every block waited for 40 contended locks in turn. A block still waits for its slowest
replica, and repetitions still have no backoff.

## Other faults

| Fault | Fix |
| --- | --- |
| The founding guide failed at its third step, which wrote into a missing directory. Its test had its own copy of the commands | `TestDocumentedFoundingStepsProduceAVerifiedGenesis` runs the page's commands |
| The Go client's guide did not say how to build its program | It does, and the test runs those commands |
| After `devnet down`, a command waited 30 s in silence and printed a transport error | It says at once that no node runs |
| A validator that paused for 200 ms after signing a proposal never pushed it. Two tests without gossip hung on the loaded machine; SIGSTOP reproduced such a hang | It waits until the round ends. `TestProposalIsPushedAfterAPauseOfItsProposer` |
| Examples reused one deposit ID, or needed a new home without saying so | Their IDs differ, and they create the home |

## The cost of tests

The end-to-end tests took 793 s one at a time, for 629 s of CPU time: they mostly wait for blocks and
epochs. Four at a time, they took 418 s for 703 s of CPU time, with two more tests. All other Go tests
together ran in 139 s of CPU time, so compilation is most of the rest.

## Second pass

A script took the commands out of the pages and ran them in a fresh clone, with empty Go and npm caches, on a shared
8-core machine. The first two rows are of commit b4fbdd6, and the others of 6a7da37. Every documented command succeeded.

| Commands | Result |
| --- | --- |
| `make demo` | 89 s, with the downloads and the build |
| The README, and the guides to the devnet, command line, gateway, bulk work, runtimes, Go and TypeScript, one after another in one home | 90 s |
| `make test`, `make lint` | 265 s and 73 s |
| `make bench`, the load tests for one machine, both fault tests and the rolling restart | Every history is correct |
| The relay's example, the explorer, and a backup with its restore into a wiped node | As documented |

The pages did not say how much memory a flood takes, and one still had an export depend on a single node. The systemd
unit had a duplicated comment and system call. Every link and anchor resolves.

Not run were the installation under systemd, the steps for several machines, the simulator's commands and the browser
tests. The founding guide ran only as part of `make test`.
