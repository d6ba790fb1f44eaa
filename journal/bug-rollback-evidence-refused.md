# Restored validators refused the evidence of a node that they had forgotten

Found by an independent test (a model), which checked [the fix for restored validators](bug-known-5.md). A compute node
registered, or rotated its node key, after the snapshot. It kept running with the confirmed round while all other nodes were
restored. The validators made a second chain, and `get` returned the old value.

## Cause

Evidence depended on the registry, which the rollback had reverted too. The survey asked only registered addresses with
their registered keys, and `ReportBlock` admitted only registered callers. A running node reported only after 10 s of silence.

## Fix

- Anyone may call `ReportBlock`, since evidence verifies itself. Each address has a budget for verifications, which no longer
  hold the mutex.
- The survey and the reports accept any node key: either side may know an obsolete one.
- A compute node reports whenever a feed fails, and repeats that every 500 ms until the validators answer. A starting
  validator waits 1 s for such reports unless the others are making blocks.
- Evidence needs more than a third of the current keys. Exactly a third let one key of three forge a halt.
- The log line for missing blocks advised restoring disks, also after a plain crash. It no longer does.

## Tests

`TestReportOfAnUnregisteredNodeHaltsASecondChain` and `TestBlockEvidenceNeedsAQuorumWithOverAThirdOfTheTrustedKeys` cover
the fix; an independent test (a model) saw both fail on the parent commit. In the tester's script all four validators now halt, for the new node and for the rotated key (one run each).
No test forces the timing of the report after a failed feed, or a report to a validator with an earlier node key.

## Cost

A restart of all validators takes at least 1 s. After operators give up the lost rounds, anyone who kept a lost block can halt
the chain again unless they [exclude it](bug-rollback-late-evidence.md).
