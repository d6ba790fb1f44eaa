# known-2: a forbidden call executed after a grant

Found by an independent test (a model). An account without a role got `forbidden` under a key, received the role, and repeated
the call. It executed, so one key had two receipts with different outcomes.

**Cause.** Anyone can create accounts without a role, so the engine stored no key for their failed calls, and none for ever.

**Options.** Evicting keys lets one stranger break the promise for all others. A time per account needs a row per account too.
Skipping a transaction whose key has no room would leave it in the pools, where it causes rounds and alerts until it expires.

**Fix.** Under engine version 3, every call that reaches the application stores its key. The keys of accounts without a role have
quotas of their own (bug-K10.md). A new key without room gets `key_quota_exceeded` before the application runs. The clients report
that as no outcome, and sign the call again at its next repetition. A mark in the row of the executed ID passes the refusal on to
successors, which would otherwise overtake the call. This also closes the rest of known-9.

**Tests.** `TestForbiddenCallDoesNotExecuteAfterAGrant`, `TestKeyOfAnAccountWithoutARoleOutlastsItsWindow`,
`TestAccountsWithoutARoleStoreBoundedKeysAndEvictNone`, `TestCallWhoseKeyHasNoRoomIsRefusedWithItsSuccessors` and
`TestRefusalForTheKeyQuotaIsNoOutcome`. The reproduction script passed in its one run on the fixed build.

**Cost.** Strangers can add 2.5 GB of permanent keys and 5 GB of transient ones to a runtime by default. Once a few dozen
accounts have used that up, calls with chosen keys of all accounts without a role are refused until the quota is raised. A client
of 50018ec takes `key_quota_exceeded` for a rejection. Engine version 2 keeps the bug, because its results cannot change:
`TestOpenBugForbiddenKeyExecutesAfterAGrantUnderEngineVersion2` shows it as an expected failure.
