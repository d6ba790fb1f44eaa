# verify-ledger2-3: a vote could not replace the validator of one of four members (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). No release had it: protocol 2 accepts that vote.

**Symptom.** `--remove-node` and `--add-validator` for one member were refused together and in either order.

**Cause.** The removal needed the added validator's nonce. That needs its registration, which alone would give the member two of five validators.

**Fix,** under protocol 3. Where the set is invalid with neither and with both, the vote records the added validator as the removed one's *successor*.
The pair then follows the rules of a rotation: the old validator keeps its power until the nonce, one activation swaps them, and an overdue
replacement yields to other changes. The set never shrinks, so K12 stays fixed. Suspending or removing the successor ends the wait.

**Tests.** `internal/ledger/replacement_test.go`, and random histories in `TestNoHistoryOfValidatorChangesGivesAnInvalidSet`. On real processes the vote also
worked with a successor that started two epochs late, with the old validator down, and with another one down.

**Cost.** The table `successor/`. This one kind of removal can take longer than the next epoch, and its member decides when. It holds as many validators either way
(`TestOpenBugReplacedValidatorKeepsItsPowerBeyondTheNextEpoch`).
A suspension, and a replacement by another member's validator, never wait: that validator must still be added and started first.
