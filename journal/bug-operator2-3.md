# A runtime that was retired before round 1 kept its hosts unready

Found by an independent test (a model). `/readyz` failed for ever, so a rolling restart never continued.

**Cause.** Such a replica has no tip to serve, and readiness required one.

**Fix.** A retired runtime without rounds is ready once the replica has reached its verified tip.

**Test.** `TestHostOfARuntimeThatWasRetiredBeforeItsFirstRoundIsReady` failed before the fix.

**Rerun.** The script passed in its one run.

**Cost.** None is known.
