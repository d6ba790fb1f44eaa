# connectors3-6: a key of engine version 2 was described as permanent

Found by an independent test (a model). After the upgrade, a second gateway omitted `key_shared_until` for a repetition.

**Cause.** `IsKeyPermanent` came from the engine at the repetition's signing.

**Fix.** A repetition is permanent only if the first execution's round names the current descriptor, and that has engine version 3.

**Test.** `TestRepetitionIsPermanentOnlyIfItsFirstExecutionWas` failed before the fix.

**Cost.** After any change of the descriptor, a repetition of an earlier permanent key states a limit that does not apply.
