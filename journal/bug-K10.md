# One account can fill every disk (open)

A model found it by reading. Nothing bounds a runtime's state. `TestOpenBugOneAccountCanFillTheDisk` shows a host that admits a row
larger than its free space. Refusing by free space was rejected by argument: it stops the writes of every runtime, and hosts must
apply the rounds of others anyway. The fix is a quota in the descriptor and the engine, as in commit 042c8e2. It was not built.
