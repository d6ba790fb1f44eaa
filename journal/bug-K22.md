# K22: unexplained observations

Listed by a model that read [the soak](independent-checks-soak.md), [the full-scale runs](full-scale.md) and
[the checks of promises](independent-checks-promises.md). Two runs on one loaded machine tried to repeat them:

- A: `fault-test --seed 9 --duration 5m --rate 100`, with four validators, alternating `torn-log:all` and `pause:validator` for 8 s each. It preceded the fixes below.
- B: an idle devnet of ten validators with epochs of 3 s, for 8 minutes, and then one kill and one pause.

| Observation | Result |
| --- | --- |
| A network did not recover from torn logs | Not reproduced. A recovered from 11 of 11 within 4.0 s, with a correct history |
| `error adding vote` | Seen 7 times in A, for a validator's own votes. CometBFT logs the cause at a level that was dropped. A scripted test gives the same line for a precommit of round 0 that is handled after round 1 has committed, which is harmless. The validator now logs the cause instead, and nothing for such a vote. B logged none. The earlier logs hold no cause, so theirs is not proved |
| Links dropped at height 1 | While CometBFT ingests a fetched block 1, it announces a `LastCommitRound` that its peers refuse at that height. The announcement is now corrected |
| Thousands of dropped links | B dropped none without a fault. One kill gave 8 lines, and one pause of 9 s gave 16. At that rate, 300 to 800 such events give the recorded counts, and one restart of all 100 validators is 100 of them. The earlier runs were not counted again |
| A validator's memory grows slowly | It does, and the growth that profiles show is in caches that had not filled yet. An idle devnet of four ran 13,000 blocks with epochs of 5 s. From minute 20 to 100, two validators' live heaps each went from 24 to 36 MiB, and their anonymous memory from 57 to 73 MiB, with constant goroutines. The largest growing sites were the state's cached rows and values, Pebble's memory, the broadcast's cache and the timeline's ring. All are bounded, but the run reached no plateau, and sampling can miss a small leak |

`TestRefusedVoteIsLoggedWithItsCauseUnlessItIsOnlyLate` and `TestAnnouncementOfAnIngestedFirstBlockIsValid` failed without their fixes.

## The other three observations

| Observation | Result |
| --- | --- |
| A history with three unrecorded transactions | The suspected cause gives such a report. `devnet wait` in a home that had not granted the roles yet, 7 s into a load, left four `positions` violations. The history was correct without the grants, and twice with grants after 2 s. The original history was not kept, so its cause is not proved |
| A resumed `submit` at 250 lines/s | Not repeated since the two runs in [exactly-once.md](exactly-once.md). It concerns speed only |
| A runtime's collapse at 60,000 tx/s | That rate needs many machines, and is three times the brief's. [recovery.md](recovery.md) has the fixes that followed, and [K19](bug-K19.md) what remained |
