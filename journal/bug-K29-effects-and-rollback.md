# K29: earlier fixes without a test that was seen to fail

Listed by an independent review (a model). No code changed. Each fault was put back into a copy of the source, and its test then failed.

| Earlier fault | Test |
| --- | --- |
| A restarted feed accepts an older height | `TestNewFeedCannotGoBackAndRevealsASecondChain` |
| The TypeScript verifier lets a retired set sign a change with a later time | "changes below a known one must lead to its signers, and precede it in time" |
| `cmp.Or` installs an operator whose name was refused | `TestRefusedOperatorIsNotInstalled`, which is new |
| `errors.Join` marks a validator's data as incomplete after its sync failed to save the changes | `TestSyncThatCannotSaveItsChangesLeavesTheDataComplete`, which is new |
| `cmp.Or` installs a member's refused update | `TestRefusedMemberUpdateIsNotInstalled`, which is new |
| `cmp.Or` installs a refused new or upgraded runtime | `TestRefusedRuntimeIsNotInstalled`, which is new |
| No protocol marker is due after a halt | `TestMarkerIsValidOnlyAloneInTheBlockAfterAHalt`, `TestBlockWithoutMarkerGetsNoPrevoteButIsExecuted` |
| A validator prevotes the block after a halt without its marker | `TestValidatorResumesOnlyWithAVersionMarker`, which is new |

Five places with the same misuse have no test. In the validator's round index and the gateway's records, the earlier step is `Set` on a Pebble batch
without an index, which cannot fail. In the validator's state import, a restore and a compute node's spool, a test needs a write or close of Pebble
that fails while the next step succeeds, which was not built. From reading, it would show no loss there: the old code also returned the error, so
the import's marker stayed and the restore failed, and the next pass of a sync fetches every round that the spool lacks.
