# Review of the changed tests

Every removed or changed line of the tests and their harnesses from 50018ec to fa24528, reviewed by a model that had not written the changes.
Of the tests added since 50018ec, only the changes in c45292e and after 3300fb2 were read. The end-to-end and TypeScript tests were read, not run.
No restored test failed. "Rule" means that the test follows a changed rule that the CHANGELOG names.

| Test or harness | Change | Verdict |
| --- | --- | --- |
| `.ci/run` | No `make fuzz`, whose inputs are random | **Looser**, not restored. All 29 targets passed one run at 3300fb2 |
| `make test-upgrade` | Three networks at a time instead of four, for two releases | **Looser** CPU contention, not restored. Traces and assertions are the same |
| `TestMarkerIsValidOnlyAloneInTheBlockAfterAHalt` | Marker 3 instead of 2 | Rule, but **looser**: it no longer executes a marker of protocol 2. In one run, that block executed and got no prevote |
| Other tests that use the latest versions | Now protocol 3 and engine 3 only | **Looser** for versions 2, not restored. Under those, the two `TestEnginesAgree` tests passed one run, and so did the ledger's tests of 50018ec, except two that take 2 for the latest protocol |
| The simulator's 250 seeds | None under engine 2 | Looser, **restored** as `TestSeedsKeepThePromisesUnderEngineVersion2` |
| `TestKeyNeverExecutesTwiceAndLastsItsWindow` | Two engines shared its cases | Looser, **restored** |
| `TestOldKeysAreDeleted`, `TestDamagedCompilationCacheChangesNoOutcome` | Engine 3 only | Looser, **restored** |
| `TestOneKeyExecutesOnceAtTwoGatewaysHoweverItIsWritten` | Engine 2 only | Looser, **restored** |
| `TestEngineMatchesASerialModel` | Ignored quota counters under engines 1 and 2 too | Looser, **restored** |
| `TestStoreFailureIsNoOutcome` | Scans of roles no longer failed | Looser, **restored** as `TestScanFailureInAnyKeySpaceIsNoOutcome` |
| `TestRoundsThatFollowAFirstPageStayReadableBriefly` | Expiry after 15.3 s instead of 10 s | Rule ([cost](bug-clients-1.md)) |
| `TestComputeNodesStopOnASecondChain` | Moved. No compute node answers while the validators start | Rule. It adds the halt, and ignores the exit status of one `devnet start` |
| `TestProposerHandsOverBeforeItShutsDown`, `departure.txt` | A takeover waits for a transaction | Rule. A stall timer is still excluded |
| Cursors in Go, TypeScript and the conformance cases; `new_read` | Cursors have four parts; `after` needs a flag | Rule |
| Bulk: shared lines, common header, deleted state directory | Refused without `--new` | Rule |
| Schemas: `--earlier-module`, a field declared again | More refusals | Rule |
| Ledger: probes, pending rotations, unknown version 4 | New steps before the same assertions | Rule. The old rotation test runs under protocol 2 |
| `TestFailedFlushEndsTheProcessWithTheCause` | Status 1 instead of a panic | Rule |
| `TestSharedSequenceIsDetectedAtEveryOffset` | Deleted with the sampling that it tested | As strict: the moved overlap test now requires that one line is detected |
| `TestSixLyingSeatsConvinceNoClient`, `discardBlocks`, `TestFlippedBitAllowsNoConflictingSignature` | The harness bypasses a new defence | As strict: the original fault still occurs |
| `TestMemberRecoversFromTheLossOfAllItsKeys` | Also waits for readiness | As strict: the validator count no longer shows the rotation |
| `TestRetiredModulesAreBounded`, the retirement case's event count | One more directory, one more call | As strict: exact counts |
| `TestServerClosesAStalledConnection` | Waits for the shutdown | As strict |
| Release fixtures, `RELEASE_COMMIT` | Add 50018ec | As strict. Only the fixture of 0befe2f has a killed bulk run |
| Later alerts, a paced account, a state without its round | Expected failures became assertions of the fixes | As strict. Alerts beyond the retransmission budget stay an expected failure |
| `TestHaltByAnOutdatedSetEndsOnceTheValidatorHasCaughtUp` | Replaces an expected failure that allowed no halt | **Looser** goal: it accepts the halt, and requires that it ends. [Undone](bug-rollback-outdated-halt.md) with its fix |
| Instrumentation, hostile guest, governance model, store corruption, alert rules | Both versions, more cases or no exemption | Stricter |
| All others | Signatures, imports, moved helpers and messages | Moved, or as strict |
