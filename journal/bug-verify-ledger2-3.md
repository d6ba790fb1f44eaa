# verify-ledger2-3: a vote cannot replace the validator of one of four members (open)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). Protocol 2 accepts that vote.

**Symptom.** `--remove-node` and `--add-validator` for one member are refused together and in either order.

**Cause.** The removal needs the added validator's nonce. That needs its registration, which alone would give the member two of five validators.

**Not fixed.** Accepting the vote would leave three validators until the nonce, which is K12. A fix would keep the removal pending until then, so a removed
validator would keep its power beyond the next epoch. It was not tried. The error and the documents name the procedure that works:
`maren node init` with the existing name.

**Test.** `TestOpenBugVoteCannotReplaceTheValidatorOfOneOfFourMembers`, expected to fail.
