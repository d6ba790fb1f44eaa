# Clock jumps and failed rounds

## Problem

Block time is the median of the previous commit's timestamps, and never goes back. Two of four validators
that were a day ahead for 3 s stopped the chain for a day: every later block was in the future.

Clocks that were briefly slow made validators reject each proposal at once. Rounds then failed at up to 150 a
second, and CometBFT lengthens its timeouts with each, so 6 s of that cost a halt of 109 s.

## Timestamps

| Option | Fault |
| --- | --- |
| Bound a precommit by the last block's time plus a constant | After an outage, block time would need many blocks to catch up, and reads would be stale meanwhile |
| Bound it by the prevotes of the round | With a bare quorum, one Byzantine prevote holds the time back |
| Follow the monotonic clock for ever | A real correction, or a resumed virtual machine, needs a restart of every validator |
| Refuse to sign after a jump | The chain halts while half of the clocks are wrong |
| Follow the monotonic clock until the jump is confirmed | Chosen |

Only precommits affect block time, so prevotes can carry each validator's raw wall clock at no cost. A jump is
confirmed by block time, or by a quorum of those clocks once it has lasted. A fixed delay is either too short
for a jump of a year or too long for one of a minute, so it is a hundredth of the jump, between 10 s and 10
minutes. The monotonic clock is one that counts a suspension, so a laptop's devnet sees no jump at all.

What failed: three of four validators never confirmed a real jump in the test. Prevotes after the first quorum
are dropped to save signature checks, and the fourth validator's was always among the first three. A validator
with an open jump now keeps the late ones.

CometBFT's own tolerance made validity depend on the clock, and it panics when a quorum votes for a block that
it finds invalid. The check now only decides the prevote.

Not solved: a start has no monotonic reference, and trusts the wall clock.

## Timeouts

A cap on the timeouts would stop a network whose delays exceed it. They now grow with the number of timeouts
that really expired in the height, which a rejected proposal does not raise. From the ninth round on, a failed
round waits up to a second. In the test, 30 s of rejections take at most 38 rounds, and a dead proposer
afterwards costs its ordinary timeout.
