# A refusal for the key quota stayed in a state directory of 50018ec

Found by an independent test (a model), as a lead. `submit` of 50018ec sent a file under a full key quota. After a vote had raised the quota, the new binary
still exited with 2, and executed nothing.

**Cause.** That release stores the refusal as the call's outcome, also in the gateway, and a stored outcome is replayed.

**Fix.** Such a record is read as having no outcome, so the call is signed again under its key.

**Test.** `TestRefusalThatIsStoredAsAnOutcomeIsSignedAgain` failed before the fix. The lead had no script.

**Cost.** None. A refused line executes after any later ones that 50018ec has already executed.
