# A validator's move to a new directory stops the chain while another is down

Found by an independent test (a model), in 1424562, which no release has. With one of five validators down, another moved to a new directory.
The chain stopped one block after the activation, and the new directory logged `waiting for a block with a fresh nonce`.

**Cause.** That commit gave a rotated key power without its nonce. A new directory signs only above a block with its nonce, could not send it before
its node key was in force, and was needed for that block.

**Fix.** The commit is reverted. [K12](bug-K12.md) has the rule that replaces it, and its cost.

**Test.** `TestValidatorMovesToANewDirectoryWhileAnotherIsDown`.
