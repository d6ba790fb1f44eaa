# A second backup from one node failed the first

Found by an independent test (a model). Under load, the earlier of two overlapping backups ended with `NotFound`.

**Cause.** All backups of a runtime share one session, which retained one version.

**Fix.** A session retains the four most recently used versions. Refusing a later backup was rejected: the server cannot
tell a finished backup from a slow one for a minute.

**Test.** `TestLaterRetentionsOfARequesterKeepTheVersionThatItStillReads` failed before the fix.

**Rerun.** The script passed in its one run.

**Cost.** A requester can hold four old versions instead of one. A backup still fails, with an error, if four others
with distinct rounds are served between two of its requests.
