# Two upgrade steps of the changelog were wrong

Found by an independent test (a model), as operator6-1. The vote on `state_quota_bytes` was refused, because it preceded the vote for engine 3.
A change of settings, which the next step said would move a runtime to engine 3, left it on engine 2 with that version's bugs.

**Cause.** The steps assumed that `--upgrade-runtime` sets the network's versions, as `maren runtime upgrade` does.

**Fix.** The quota now follows the vote for the versions, and the manual says which commands move a runtime. The command was not changed:
a script of 50018ec that edits one setting would then switch engines, which cannot be undone.

**Test.** The tester's control, which takes the steps in the new order, passed. No test reads the changelog.

**Cost.** None, since no code changed.
