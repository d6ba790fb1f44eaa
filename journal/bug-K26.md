# K26: a call in flight at a crash stayed unknown after the key window

Known from the documents, and listed by an independent review (a model).

**Cause.** A call with a chosen key is signed again with its first attempt's time, because another client may have executed the key.
The runtime may have deleted that key, so it answered `key_window_expired` also to a call that never executed.

**Fix.** Engine version 3 keeps chosen keys (bug-known-9.md), so a missing row proves that none executed, and the call executes. One
row records the last time at which that was untrue: the upgrade, or a success of an account without a role. A first attempt up to 10
minutes after that time still gets the window's rule. Resetting the time in the client was rejected, since it cannot know either event.

A line with a derived key was already signed as new once its expiry is proved. It stays `unknown` if the rounds of the interruption
are pruned too: nothing then holds its outcome.

**Tests.** `TestCallThatNeverExecutedDoesSoAfterTheWindow` failed with the rule switched off. `TestAccountWithoutARoleStoresNoKeyForEver`
and `TestKeyFromAnEarlierEngineVersionDoesNotExecuteAgain` check the two exceptions. There was no script, and no run with real processes.

**Cost.** That of [known-9](bug-known-9.md): chosen keys stay in the state.
