# verify-ledger3-3: an addition preceded the replacement of a lost validator

Found by an independent test (a model) of the fix for [operator7-3](bug-operator7-3.md). Both were overdue. The added validator stopped after its nonce, and got power
while the running replacement waited. Three of five voted, so the chain halted until it started again.

**Cause.** An activation chose the additions first, and gave the overdue rotations what remained.

**Fix.** It now chooses the overdue rotations first. An addition with a nonce still yields only once.

**Test.** `TestOverdueRotationPrecedesAnOverdueAddition` failed before. The tester's script passed in its one rerun.

**Cost.** The addition waits one more epoch.
