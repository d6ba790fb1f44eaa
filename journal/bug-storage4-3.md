# Without a cursor, events skipped the retained rounds below a gap

Found by an independent test (a model). An archive held rounds 5 to 25 and 66. `maren events` called everything before round 66 pruned, and exited with 0.

**Cause.** Both clients bisected for the oldest round, which assumes that the held rounds are consecutive.

**Fix.** A `PRUNED` refusal names the next round that the host can prove. The clients request each operator's lowest hint in ascending order, and
verify the answer as any other, so a false hint costs one request. They still bisect below it if a host without hints holds the round before.

**Test.** `TestStreamWithoutCursorStartsBelowAGap` failed before the fix. `TestPrunedOutcomesNameTheNextProvedRound` covers the host, and
`test/devnet/faults.ts` the TypeScript client.

**Rerun.** The script passed in its one run.

**Cost.** The field `Refusal.next_round`. A host of an earlier release gives no hint, so its rounds below a gap are found only after its upgrade
(`TestOpenBugStreamSkipsRoundsBelowTheGapOfAnEarlierRelease`). Its refusal says nothing about other rounds, so a client would have to request every round since the first.
