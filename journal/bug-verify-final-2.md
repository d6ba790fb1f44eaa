# verify-final-2: `runtime deploy` succeeds for a retired runtime's code that is then replaced (open)

Found by an independent test (a model), as the rest of [verify-last-3](bug-verify-last-3.md). A runtime was retired during an upgrade. Deploying its old module
exited with 0, and the enacted one then took effect.

**Cause.** That fix assumed that a retired runtime's code never changes, but its elections continue.

**No fix was tried.** The command should name the enacted code there too.

**Test.** The retired case of `TestDeployAcceptsTheCodeInForceWhileOtherCodeIsEnacted` is expected to fail.
