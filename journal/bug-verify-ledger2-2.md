# verify-ledger2-2: a moving validator could not recover from an empty disk (fixed)

Found by an independent test (a model) of the fix for [K12](bug-K12.md). No release had it.

**Symptom.** With one of five validators down, another moved to a new directory, which sent its nonce and then restarted with an empty `data/`.
It sent no second nonce, got power, could not sign, and the chain stopped.

**Cause.** One node key at a time could sign statements: the pending one until the nonce, and the old one after it. Each directory has only its own
key, so the old one had the same problem before the nonce.

**Fix,** under protocol 3. A consensus key may sign nonces until it has power, and the pending node key signs those statements. The current node key
signs all others. While it is being replaced, it gets one statement per 10 s, and the two kinds have separate pool groups, so its thief cannot exclude the new nonce.

**Failed attempt.** The pool first checked the interval too. Its time is the epoch's start, so it would have refused a second statement for the whole epoch.

**Tests.** `TestNewDirectoryRepeatsItsNonceWhileItsRotationIsPending`, `TestOldDirectoryPublishesNoncesWhileItsRotationIsPending`.

**Cost.** The table `old-key-use/`. An old directory that loses its disk twice within 10 s waits for the rest of them.
