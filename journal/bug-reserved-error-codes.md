# An application could return the engine's codes

Found by an independent test (a model). A method returned `sdk.Error("key_conflict")`, and `maren tx` reported a reused
idempotency key, without the round and the transaction ID. Nothing in an outcome says who set its code.

From engine version 3 on, `key_conflict` and `key_window_expired` from an application become `trap`. The new SDK does the same
under every engine, and no builtin application returns them. A deployed module under engine 1 or 2 keeps its outcomes.

Test: `TestApplicationCannotReturnTheCodeOfAnIdempotencyKey`. There was no reproduction script.

**Cost.** An application that uses one of the two codes must choose another.
