# A faulty proposer could delay an account's later alerts (mostly fixed)

A regression of the fix in bug-K14.md, which no release had. A model found it. A proposer that executed only an account's oldest alert
every 3 s was not replaced.

**Cause.** That outcome excused all other alerts of the account, although only a flood keeps a seat from sending them to the proposer.

**Fix.** Seats retransmit the later alerts too, with the budget that the oldest ones leave. The smallest go first, so that a proposer cannot
use up the budget with a few large ones. A later alert is excused only if the seat has not sent it in time, or its account is paced or has no role.

The variants ran against simulated floods in which each seat got different alerts, and the proposer's pool was full.

| Variant | Floods, of 165, in which a seat challenged the honest proposer | Replaced it |
| --- | --- | --- |
| Before | 1 | 0 |
| Later alerts share the 10 MiB of the oldest ones | 7 | 3 |
| They get 256 KiB | 5 | 2 |
| **They get 256 KiB, and a paced account keeps the excuse** | 1 | 0 |

Under pacing, an honest proposer refuses alerts by quota although no round is full.

**Tests.** `TestProposerThatDelaysTheLaterAlertsOfAnAccountIsReplaced`, `TestLargeAlertsDoNotDeferTheSmallOnesOfAnotherAccount` and
`TestLaterAlertIsExcusedOnlyIfAnHonestProposerMayLackIt`. On real nodes, a proposer was patched to admit one of eight transactions every 1.5 s.
It kept its role, and they took 13.6 s. With the fix it was replaced, and they took 4.1 s.

**Cost.** The late share of bug-K19.md rose from 66% to 67% over 16 seeds.

**Open.** The delay remains possible for a paced account, and for alerts beyond the budget, which is only 16 after a full round
(`TestOpenBugProposerDelaysAlertsBeyondTheRetransmissionBudget`). 50018ec replaces such a proposer, but lets a faulty host depose honest ones.
