# A new key for a state's only holder skipped the check of copies

An independent test (a model) found it by reading. The tests below then showed it.

**Cause.** The guards know hosts by name. A directory from `node init` with the same name is empty, but its registration removed
no name, so it revoked the only holder's key without a probe. The new key also inherited the old one's answer to an open probe, so
a vote could then remove all real holders.

**Fix.** Under protocol 3, a holder's new key needs another host's confirmation, as a removal does, and inherits no answer. If the old
key stays silent, the change applies: a node that has lost its key may still have its data. For 20 s after a probe closes, its
result refuses the change. Otherwise the pooled registration would reopen the probe for ever, and `publish` would name no cause.

Clearing the whole statement was rejected, because a stopped node with rotated keys would no longer count as a copy.

**Tests.** `TestKeyOfTheOnlyHolderIsReplacedOnlyIfItIsSilent` and `TestNewKeyInheritsNoAnswerToAProbe` failed before the fix.

**Rerun.** On a real network with three of four hosts killed, `member publish` got the refusal, and succeeded after the holder was stopped.

**Cost.** A compute node's rotation takes a few more blocks. The ledger cannot tell it from an empty directory, so the only holder,
or the only signer of a busy runtime with `primary_size` 1, must be stopped for it. A thief who answers with the only holder's key
delays its revocation until another host has the state.
