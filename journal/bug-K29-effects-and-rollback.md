# K29: earlier fixes without a test that was seen to fail

Listed by an independent review (a model). No code changed. Each fault was put back into a copy of the source, and its test then failed.

| Earlier fault | Test |
| --- | --- |
| A restarted feed accepts an older height | `TestNewFeedCannotGoBackAndRevealsASecondChain` |
| The TypeScript verifier lets a retired set sign a change with a later time | "changes below a known one must lead to its signers, and precede it in time" |
| `cmp.Or` installs an operator whose name was refused | `TestRefusedOperatorIsNotInstalled`, which is new |
| `errors.Join` marks a validator's data as incomplete after its sync failed to save the changes | `TestSyncThatCannotSaveItsChangesLeavesTheDataComplete`, which is new |

The same misuse of `errors.Join` and `cmp.Or` was also fixed in the validator's round index and state import, a restore, a compute node's spool,
the gateway's records and the ledger's other actions. Those places still have no test of their own.
