# Two founders kept a wiped validator of seven from syncing

Found by an independent test (a model). Two of four founders signed an invented block of height 2^40, and sent it to a validator with an
empty disk. Every checkpoint sync then failed.

- **Cause.** The validator verified the block against the genesis set, and then required its sync sources to accept it too.
- **Fix.** A source that cannot verify a reported block counts as a source. After the sync, the validator verifies the stored block
  against the present set, and ignores it. Sources must still accept the validator's own latest block.
- **Test.** `TestReportedBlockThatTheSourceCannotVerifyPreventsNoSync`. In one run of the tester's script, the validator became ready.
- **Cost.** A validator that holds a lost block only as a report joins a second chain that cannot verify it, such as one whose set has doubled.

A forged block that halts the validator, or that it passes by replay, is [still open](bug-rollback-outdated-halt.md).
