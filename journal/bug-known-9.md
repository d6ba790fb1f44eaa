# known-9: a key executed again after the key window

Found by an independent test (a model). A call that was repeated at a second gateway 20 minutes later, with `key_window = "1s"` and no first attempt, executed again.

**Cause.** The runtime deleted every key, and a client without a record can only state the present time.

**Options.** No local fix exists: the second gateway has nothing to look at. Requiring `Idempotency-First-Attempt` breaks every
program, and a caller who writes the present time into each retry gains nothing. Keeping only the keys that state no first attempt
would cost less, but leaves the bug for a retry that omits the header, and cannot fix K26.

**Fix.** Under engine version 3 a key is stored for ever, unless its transaction has `is_transient`. Only `tx` and `submit` set
that by themselves, for keys that they generate and whose first attempt they always state. Earlier engines ignore the field.

**Accounts without a role** kept the window at first. Their keys are now permanent too, within a quota; see bug-known-2.md.
Keys first used under engine version 2 keep their window: `TestOpenBugKeyExecutesAgainAfterItsWindowUnderEngineVersion2` shows that
as an expected failure.

**Tests.** `TestKeyOutlastsItsWindow` and `TestPermanentKeyHasNoEndOfSharing` failed with the rule switched off.
`TestEngineVersion3MatchesASerialModel` compares the upgrades from versions 1 and 2. The pinned hash of version 2 is unchanged.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** Computed, not measured: a row has 141 bytes before the store's overhead. If every transaction has a chosen key, the state
grows by 6.1 GB a day at 500 tx/s, and by 244 GB a day at 20,000 tx/s, where it stayed below 24 GB before. Each keyed transaction
looks up three rows instead of two. A Go program with such a rate can set `IsKeyTransient`.
