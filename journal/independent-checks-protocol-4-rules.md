# An independent reading of the validators' rules, the round rules and the signatures

A model that had written none of the commits from 465ee75 to 21d498a6 read them, and compared them with the promises of 6afa18a.

## Bugs

| Bug | Cause | Fix and test |
| --- | --- | --- |
| **Honest nodes could compute different state roots, under engines 3 and 4** | [A remainder](one-runtime-on-all-cores.md) reads its prefix's writes as its parent state, and so took the admin rows of a prelude for rows that a quota has counted. Revoking one lowered the counter, which serial execution does not. Whether a remainder runs depends on the node's last execution, which can be a competing proposal. Round 1 has a prelude, and so has the first round after a replacement of the admins | Such a round runs as one partition. Several always conflicted on the prelude anyway. `TestRevocationOfAPreludesRoleGivesTheSameRootUnderAnyPrediction` |
| A proposer withdrew without a fault, in 10 of 600 seeds with the settings of seed 1968 | A backup or reserve seat measures its time to a block from its call. At a round trip of 150 ms every vote is late, so such seats were most of the voters. They stated 250 to 330 ms, and the proposer measured 420 to 460 | Their times count as at least the primaries' median. None of 2,000 seeds fails. `TestProposerDoesNotWithdrawBecauseOfSeatsThatItCallsLate` |
| Idle members kept probing each other in seed 2551 | The probes of a region at every handover, which 7aabcb15 had already ended. The seed fails again without that condition | The seed is now in `TestIdleRuntimeProbesNoRegion` |

The comparison with the serial model had missed the first bug, because it never forces a remainder in round 1 and never revokes an admin.

## One file for both copies

6afa18a synced the log and then `signing-position`, and documents that it detects a database which loses its last writes. With both copies of
the log in [one file](vote-durability.md#one-sync-again-and-fewer-bytes), one ignored sync or one reverted file allows a second signature if the power fails within 250 ms.
The fault model counts such a validator as Byzantine, so no row of `docs/guarantees.md` is broken. What `docs/validators.md` promised is weaker.

A vote that survives one ignored sync needs two syncs before it leaves, so no option is both complete and free.

| Option | Fault |
| --- | --- |
| Reserve the next step ahead of time, and skip it after a power loss | A lost precommit also loses its lock. If all validators skip one step, their round never ends |
| Sync the position at once, without waiting for it | As many syncs as two files, and a window of one sync remains |
| Let the survey return each key's votes of the current height | It needs a peer that got the vote and kept it. Validators that all return to disks of slightly different ages could then expose each other, and stop |
| **Two files with concurrent syncs, and the compression** | Chosen. A vote waits for the slower sync, and a block takes four syncs instead of two |

An append of 32 KiB with its sync, in five alternating series of 500 on a busy machine:

| Files | Median, ms | p99, ms |
| --- | --- | --- |
| 1 | 0.35, 0.38, 0.41, 0.67, 0.87 | 1.4, 1.8, 2.6, 5.8, 7.0 |
| 2 | 0.44, 0.44, 0.64, 1.15, 0.88 | 3.7, 1.2, 6.7, 8.4, 10.7 |

## Other differences from 6afa18a

| Change | Verdict |
| --- | --- |
| A committed block's commitments are not verified again | The state is the same on every path, since the signatures affect only the verdict. Every committed block had a quorum of prevotes, and the first honest one of those followed a full check. Only more than two thirds of the validators can commit a forged round. 6afa18a then stopped, and this release applies it, also under protocols 1 to 3 |
| Timeouts that grow with a seat's own work | A faulty proposer can cause that work with batches that it never certifies, and then omit a transaction for 15 s instead of 3. `docs/rounds.md` states the larger bound |
| Withdrawal | Four of six voters that state false times replace an honest proposer, about once a minute. In 6afa18a they could not |
| Proposer reputation | Faulty validators can get 52% of the first rounds instead of 33%, under protocol 4 only |

## Read without a find

| Change | What one member can do |
| --- | --- |
| Fewer reports of blocks, their shared connections, and the comparison by hash | A refusal is ignored only while another feed delivers blocks. The end of a feed, 10 s of silence and a starting validator's survey still show the block |
| Shorter consensus timeouts | Each shortcut ends at round 8. A third must vote nil or be silent to end the wait for prevotes |
| Standby feeds | A false period postpones the standby only by 2.5 times the longest block interval |
| Probes of a region | A reply has no nonce, so a member can send one unasked and cut the deadline to 80 ms. That matters only above a round trip of 80 ms, before that is measured, and while the proposer's whole region is silent for 230 ms |
| Skipped seats | A proposer chooses the votes of its commitments, and so which seats count as skipped. They keep their turns, and only challenge at the same time |
| Following a few members into the new epoch | It costs the rounds in flight, once in an epoch |
| The early next batch | Nothing is signed before the parent's hash is known |
| Fewer attesting seats | The quorum is unchanged, and the hedge waits 250 ms at most |
| Deferred writes of segments | Every read, sync and end of a segment writes them first |

`internal/edbatch`: a column of a product is below 267 · 2⁵², which is under the bias of about 2⁶² and leaves the doubling's largest sum below 2⁶³. Every operand
of a multiplication is below 2⁵². The digits of a weight and of a response cannot carry out. A table only confirms signatures that ZIP-215 accepts, and the library decides the
rest. Weights of 126 bits accept a false batch with a probability of 2⁻¹²⁶.

| Run | Result |
| --- | --- |
| 635,883 signatures in batches of 1 to 140, with extreme digits in keys and nonces, mixed orders, unusual encodings and flipped bits | Tables, vectors and portable code gave the library's verdicts |
| 500 new seeds of each engine's comparison with its serial model, with a remainder predicted in four rounds of five | No difference |
| 9,000 new seeds of the simulator, after the fixes | No violation |

## Speculative execution, reused memory and fewer reports

Another model, which had written none of them, read f5cf74aa, 158ae941, 72d72a5e, 6a8b7576, 7cead522, df05dec0, aa389108, 25ca5dde, b8f7e267
and 8a84d7ce. It found no bug. These runs used a modified copy of 2f346465, and their code is not in the repository.

| Run | Result |
| --- | --- |
| 35,000 random rounds on an overlay while the store applied their parent, and again on the applied state. Engine versions, admins, quotas and key windows changed between rounds, and 14,309 parents deleted a prefix. 3,500 of the rounds again with the race detector | The same write logs and outcomes. An overlay that ignores deleted prefixes fails 382 of the 1,400 seeds, and one that always scans the parent 1,104 |
| The engine's tests of applications, admins, keys, quotas and salts, with rounds repeated on an overlay | The same in 14,248 builtin and 173 WebAssembly rounds |
| Ten end-to-end tests without the threshold of 256 outcomes, with delayed voters that executed each speculated round again. Two of them ran with the race detector | The same in 2,263 rounds, 138 of them WebAssembly and 2 after a change of proposer. None was the first of an epoch |
| 3,600 jobs of the pipeline with forks, cancellations, invalid signatures, released states and `Close`, with the race detector | No difference, race, hang or leaked version |
| 1,000,000 generated texts through the SDK's codec before and after df05dec0, with six schemas | The same bytes, verdicts and panics |
| 15,407 commits with random mutations, checked with the signature cache and by CometBFT alone | The same verdicts. Both refused 8,859 |
| The two tests of rollbacks that depend on a compute node's block, with 19 validators | Both pass |

Reading showed two costs, which were not measured:

- A voter's job time omits the part of a speculation that preceded the job. It therefore reports, and extends its timeouts by, less than an execution takes.
- A host that reaches one of 100 validators, while requests to the others time out, can need 13 attempts or about 30 s to report to it. It used to need one.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestChainResumesUnderLoadAfterTwoOfFourValidatorsLoseTheirDisks` | Stricter: 20 rounds of every runtime after both faults, and the same check of the history |
| `TestUpgradeFromProtocol3NeedsNoHalt`, `TestUpgradeToTheNextProtocolNeedsNoHalt` | Stricter: the documented commands, and a validator that syncs from an empty disk |
| `TestUpgradeGivesAProtocol3RuntimeTheMarginQuorum` | As strict |
| `TestDamagedLogAndPowerLossAllowNoConflictingSignature` | Stricter for damage, which it applies to every sector of a vote. The released test also had the log lose its last record unnoticed, directly before a power loss. With one file that half failed, and with two it is `TestLostWriteAndPowerLossAllowNoConflictingSignature` |
| The rest of `comet/durability_test.go` | As strict, now that each copy has its own file again |
| The fault `torn-log` | As strict, unless the last sector has under 19 free bytes. A test of every prefix of a compressed log covers that |
| The tests of reputation | Stricter for consecutive faulty turns, 33 instead of 66. Weaker for the distance of turns near a reset and for the faulty share, as the rule is |
| `TestSlowDisksOfAllHostsCauseNoTakeoverAndNoStall` | The scenario of the former expected failure. It allowed a stall of 15 s, and now 8 s |
| `TestSlowSavesOfAllHostsCauseNoWithdrawalAndNoTakeover` | It did not check for a withdrawal or a complaint. Now it does, and 40 seeds pass |
| `TestOverloadOfAWholeCommitteeCausesFewTakeovers` | Its limit of two attempts had become one of three completed takeovers. It is now one, which 40 seeds keep. It still does not bound the attempts |
| `TestFalseReportsCauseABoundedNumberOfWithdrawals` | Weaker, as the rule is: 275 a day instead of 14. It computed its limit from the constants under test, and now states it |
| `TestSuccessorWithdrawsAtOnceOnlyIfItWasAsSlowAsAVoter`, `TestThirdTakeoverOfAnEpochDelaysTheNextWithdrawal` | The same assertions, with the inputs of the new rule |

## Open

Under that overload, on cores that are eight times slower, a round can take over 3 s. Seats then challenge: three times in seed 0, and
18 times in seed 34, which ends in a takeover. The first challenger of seed 0 was a backup. The likely cause is that it had executed too little to extend its timeout as the
primaries had. 6afa18a promised nothing for such rounds.
