# A refused vote or registration applied later

Found by an independent test (a model) of the [probes](bug-known-8.md). `member publish` reported a refused key rotation, and the rotation
applied when the node was restarted soon afterwards. A refused vote was enacted in the same way.

**Cause.** A pool tried a change only on admission, and then held it for 128 blocks. That was always so, but only a race could make a held
change invalid before probes existed.

**Fix.** After each block a pool tries its changes again, and drops the refused ones. The command reports a refusal only when it has
recurred two blocks later. Not holding a change during its probe was rejected, because that leaves the race.

**Test.** `TestPoolDropsAChangeOnceItIsRefused` failed before the fix.

**Cost.** While changes are held, a validator spends up to one block's change cost on them for each block, off the consensus thread.
With more held changes than that pays for, they are tried in turn, so a drop can take longer than the command's two blocks. A signed change also stays
valid in the hands of whoever kept a copy.
