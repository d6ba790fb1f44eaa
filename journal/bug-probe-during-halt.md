# A halt closed a probe that no host could answer

An independent test (a model) found it by reading. The test below then showed it: after a halt of the chain just after a probe's start, the key of a
running only holder was replaced, and so was that of a host which the quorum needs.

**Cause.** A probe closed after 20 s of block time, even if no block in that time could have included an answer.

**Fix.** Protocol 3 records which of a probe's ten intervals of 2 s had a block. With fewer than seven, the probe is deleted, and the change opens a new one.

A minimum number of blocks was rejected, because a busy chain makes 25 in a second. Pausing the probe during a halt was rejected, because answers
from before the halt would stay current.

**Test.** `TestHaltDuringAProbeMakesNoHostSilent` failed before the fix. The other tests of probes skipped the 20 s in one block, which is such a halt.
They now commit a block each second.

**Rerun.** On a real network, two validators were paused for 25 s after a vote to remove a host had opened a probe. A second probe followed, and
decided the vote. The key's replacement was not run there.

**Cost.** Up to ten small writes for each probe. While blocks are more than about 3 s apart, no host counts as silent, so the replacement of a lost one waits.
The wait for a validator's nonce (`nonceTimeout`) also counts block time, and is unchanged. A halt can end it, which only leaves the rotation pending.
