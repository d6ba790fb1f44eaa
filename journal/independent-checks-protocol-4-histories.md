# Recorded histories under protocol 4

A model that had written none of the code ran real processes under faults, recorded what clients sent and received, and checked the
record. It found one wrong answer, in the gateway, and no loss, crash or hang of a node.

## Promises

The [earlier check](independent-checks-merged-histories.md) lists the rules that apply to every run, and describes the load and the power losses. These are new:

| Change | Promise | Check |
| --- | --- | --- |
| Paged store | A flush, a cleaning or a power loss loses no row | With `cache_mib = 4`, over 400 MiB overwrite 6,000 rows during faults. Each host's own backup must then hold exactly the written rows |
| Its migration | An interrupted migration starts again | Nodes are stopped while the directory holds both formats, and then killed or cut from power. The same comparison follows |
| Upgrade without a halt | Calls and keys survive the move to protocol 4 and engine 4 | The changelog's votes, under load, with the clients of 6afa18a and with the new ones |
| Margin quorum | Any 10 of 25 hosts may fail. Eight finalize no wrong result, and only liars are convicted | Calls while the first ten seats have no power. Eight hosts sign wrong roots, or misbehave in other ways |
| Timed keys | A key executes once, also around the end of its window | Half of all keys are timed. Forty more are repeated while their window ends |
| Recovery | No finalized round is lost, and clients follow by themselves | Two recoveries in a row after two of four validators lose their disks, with a power loss after each installation |
| Admins | The vote gives the role to the new admin, and takes it from the old one | A replacement and a role reset during faults, then a power loss of all hosts |
| Import | The runtime holds exactly the file's rows, and an upload continues | 42,000 rows with a BOM, CRLF and escapes. All hosts lose power during the upload. A wrong and a damaged file |
| Successor | A keyed call takes effect once across the replacement | Two gateways and `tx` repeat increments of about 200 rows throughout. Each row must end at 1 |

Imports, successors, recoveries and votes used a separate home for each member, and the commands of their pages.

## Runs

The nominal rate was 15 to 100 calls a second, on three or six cores of a busy machine. Unless stated, the committee was 3+2 of five or six hosts.

| Commit | Emphasis | Confirmed answers | Power losses | Result |
| --- | --- | --- | --- | --- |
| 2f83a61 | Overlapping faults, all nodes killed, each host replaced | 11,907 | 33 | Correct |
| 4b6eb90 | Import and successor | 3,050 | 12 | Finds 2 to 4 |
| 52232a1 | Store; 318 segments were removed, some with an emptied disk | 10,769 | 25 | Correct |
| 21d498a | Upgrade with old clients; no stop hit a state's migration | 19,652 | 36 | Correct |
| b7ae995 | Full disks, interrupted starts | 8,603 | 67 | Correct |
| 0191132 | Two recoveries | 6,115 | 23 | Correct |
| 68d5043 | Upgrade with timed keys; 14 stops in a state's migration | 9,445 | 32 | Correct |
| d38fc30 | 9+6 of 25, seven validators | 14,840 | 133 | Correct |
| 7d3117a | 9+6 of 25, eight misbehaving hosts and an auditing one | 3,720 | 29 | Correct |
| 99aeaea | Import and successor, 9+6 of 25 | 3,504 | 66 | Find 4 |
| 99aeaea | Eight of 25 sign wrong roots | 11,343 | 34 | Correct; exactly those eight were convicted |
| a7cff35 | Admins, two recoveries; 24 keys expired after their execution | 8,567 | 39 | Correct |
| 2e59c8e | Upgrade with old clients; 7 stops in a state's migration | 9,536 | 36 | Correct |
| 7187ddb | Import and successor, 9+6 of 25 | 2,925 | 66 | Correct |
| 2f34646 | Store, with another seed | 10,018 | 21 | Correct |
| c303a2d | 9+6 of 25, with another seed | 12,989 | 130 | Correct |
| c303a2d | Power losses during 250 MB of large values | 3,566 | 126 | Correct |

`runtime import` also got 51 small files, such as UTF-16, Latin-1, CSV, gzip, truncated lines, duplicates and wrong types. Each was imported or refused
with its line or cause. The check detected each of 11 corruptions of a record.

## Finds

1. **A false conflict, fixed.** The gateway waits 2 s for a runtime's descriptor, which says whether a call needs a successor's record. After that it used
   the predecessor's record, and answered the repetition of a lost call with the final status 409. A gateway that was idle or had just started, and a slow
   validator, suffice. It now waits for the descriptor before it reports a conflict. This was found in the source, while judging find 2, and two tests show it.
2. **A replayed lost outcome, open.** A gateway replayed one 0.17 s after the vote. That is the true outcome of a finalized round, which the
   caller may have had already, and it names its round. A query for each replay would not close the gap, since a validator may be behind. A refusal while no
   validator answers would withhold every stored outcome during each outage. It is a known issue.
3. **A damaged file blamed the hosts, fixed.** A repeated `runtime deploy` does not check its file. Hosts refused the chunk, and the command retried until its
   timeout. It now checks the file at the first such refusal, and ended after 1.1 s.
4. **A client that moves early loses its key, documented.** A successor serves before its roles are granted, and `forbidden` is an outcome. Five of 234 keys
   got it in one run. Nothing executed twice, but those calls need new keys.

A state directory of `submit` took 18 MB for a file of 80 lines, and 106 MB for one of 8 MiB, mostly for the preallocation of Pebble's logs. That was not examined further.

## Errors of the check

These failed a run and were corrected. It expected the same list of runtimes throughout an epoch, readiness of convicted hosts, and an effect of a key
whose outcome was `forbidden`. It read the engine from a command that does not print it, verified epochs of protocol 4 with the old binary, and once chose a halt height
that had passed. The first run with expiring keys did not recognize their refusal, so it did not show that any had expired.

## Not covered

WebAssembly runtimes, the TypeScript client, network delays and the loss of a region, a saturating load, and states above 200 MB.
