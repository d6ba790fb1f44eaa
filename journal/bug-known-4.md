# known-4: pages of different rounds

Found by an independent test (a model). `entries`, paged with `after`, returned `row/a=1 row/b=2`, a state that no round had.

**Cause.** `after` starts a new read, but looks like a way to get the next page, which it was in release 0befe2f.

**Fix.** The gateway cannot know the earlier round, so it refuses `after` with a message that names `page`. With `new_read=true` a
caller states that it continues nothing. Remembering the last key of each page was rejected: it fails at a second gateway, and makes a
real new read older than an earlier answer. `maren list --after` is unchanged: one command prints a whole listing, and it has no pages.

Two leads from reading had the same form: an empty `cursor=` or `page=` silently started again. Both get status 400 now.

**Tests.** `TestAfterDoesNotContinueAListingAtAnotherRound` and `TestEmptyPositionDoesNotRestartARead` failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** Programs that send `after`, or an empty `cursor` or `page`, need a change.
