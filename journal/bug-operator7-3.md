# operator7-3: a validator that had not started blocked other changes (fixed under protocol 3)

Found by an independent test (a model). 50018ec has it too.

**Symptom.** Four members admitted a fifth, whose validator did not start. The replacement of a lost directory was then refused in every epoch.

**Cause.** `checkNextValidators` counted the addition as a change of each epoch, although no activation installed it.

**Fix.** An addition or reinstatement that has missed an activation no longer counts, unless the next set is invalid without the additions. The activation instead installs
only as many as leave a quorum unchanged and no member with a third. One postponed addition with a nonce counts again in the next epoch, so repeated rotations cannot starve it.

**Tests.** `internal/ledger/addition_test.go`, and `TestNoHistoryOfValidatorChangesGivesAnInvalidSet`. `TestProtocol2CountsAnOverdueAddition` pins the old rule,
under which the members must start or remove the newcomer.

**Cost.** A validator that starts late can wait one more epoch, and one for each other late validator.
