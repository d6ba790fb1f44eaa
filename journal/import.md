# Importing existing data

## Problem

Existing rows had no way in but one transaction each. A million claims took 2.7 million calls and 286 s, needed every provider's
role, and today's rules rejected 25 historical ones. The targets are 30 s for a million rows and 4 min for 5 GB on eight cores.

## Design

The descriptor names the root of round 0. `runtime import` sorts runs of 32 MB, merges them into the store's sorted import, and
proves that store's chunks into the backup format. So one reader, one verifier and checkpoint sync serve both.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How the file reaches the first host | `runtime restore` on a stopped node, which interrupts its other runtimes. One source would also send 24 copies at 256 MB/s: 8 min for 5 GB, by arithmetic | `deploy` uploads to a quorum of operators, as it does a module. One of them is honest |
| Who may upload | Anyone, as for a module. A tiny request would cost 6 MiB of decompression and hashing, and the answer names a key. An admin's credential, which the member with the file may lack | Whoever proves the salt row against the root, which takes the file |
| An upload beside a download | One copy with two writers. A peer or a sender that stalls could then block the other for ever | Two copies; the first complete one wins. A chunk with other boundaries is trimmed, so no sender obstructs another |
| The quota | A scan in round 1, which no round has time for. A number in the descriptor, which hosts would have to check as well | The state holds the counter `ua`, and hosts check it. The engine is unchanged |
| When hosts check the kinds of rows | As chunks arrive, which needs totals that survive a crash | One scan whenever a replica opens at round 0. It also covers a directory that someone has copied |
| Naming a rejected row's line without a schema at import | Requiring the schema, which the plain command lacks | The file keeps the line numbers, 4 bytes a row, so `deploy` names the line too |
| Checking the root before a vote | A fixed salt, which lets anyone confirm a guess of a small state | `--verify` takes the salt from the file |
| Starting before the next epoch | An election from the current beacon output. The deciding voter knows that output, and can choose the name and the hosts | The first election waits for a seal, as for any runtime |

Unknown fields are refused in lines, because the SDK would read zero for a misspelled one. They are admitted in a backup, where
an upgrade may have left them.

## Measurements

Rows are claims of 192 bytes with random keys. **All processes shared three cores** of a busy machine: the command, four
validators and the hosts. The devnet had its default epoch of 20 s. Each size ran once.

| Step | 1 million rows, 6 hosts, 3 uploads | 26.1 million rows, 5.0 GB, 2 hosts, 2 uploads |
| --- | --- | --- |
| `import`: read and sort runs | 1.5 s | 18.8 s |
| `import`: merge and hash | 1.6 s | 17.8 s |
| `import`: prove and write | 1.2 s | 16.7 s |
| `deploy`: verify and check the schema | 0.8 s | 16.7 s |
| Vote and upload | 3.1 s | 38.8 s |
| Until the last host has checked its state | 8.3 s | 9.2 s |
| Until the election and round 1 | 21.5 s | 26.6 s |
| Total | 38 s | 145 s |
| CPU time of `import`, `deploy`, each host | 6.4 s, not measured, not measured | 131 s, 49 s, 43 s |
| Peak memory of `import`, `deploy`, each host | 457 MB, not measured, not measured | 671 MB, 194 MB, 742 MB |

The file of the larger import has 1.75 GB. The 8.3 s were mostly the sync's retry delay, which had grown to 5 s while no peer had
the state. It is now at most 1 s for an initial state.

**The wait for the election decides the small case.** It is from a seal lead to a seal lead plus an epoch: 10 to 30 s on a default
devnet, and more in production. With the shorter retry delay, three runs each took 40.5, 36.7 and 31.4 s with epochs of 20 s, and
10.0, 9.6 and 9.3 s with epochs of 2 s. All six hosts had the state after 6 to 13 s. The first three runs all began early in an epoch and
just missed its seal. So the target of 30 s is missed on a default devnet. An epoch that ends early for a waiting runtime would remove
that, and [has since](early-elections.md).

What stands in the way of the large case on eight cores: the merge and the writer of pages are one thread each, a host scans its
state with one thread, and a host takes at most 64 MB/s from one anonymous source, which is 27 s for this file.

## Found on the way

- A host that loses its state but keeps a round log from round 1 replayed that log onto the empty state, and failed to start.
  Recovery now needs the initial root.
- A host without the state would serve its empty version 0, which peers take for corruption and punish for ten minutes.
- A download that round 1 overtakes leaves ranges of version 0, for which no proof starts a spool. They are forgotten, and only save downloads.

## Checks

Six mutations each failed a test: no wait for the state, serving version 0 without it, replaying the log onto the empty state, keeping
ranges of version 0, and for successors no flag in the key and an old probe. The first survived two versions of its test, because a host's first
statement lists no runtime without rounds. The test now waits for an empty runtime beside the imported one.

## Remaining

1. A TOML file can name an initial state, but no test starts a genesis with one.
2. Hosts do not check the schema, since a module may arrive after the state. Members do, with `--verify` and `--module`.
3. An upload that a host's restart interrupts begins again at that host.
4. The load tool still preloads by transactions.
