# clients8-4: an idle gateway dropped keys for a minute after the upgrade from engine 1

Found by an independent test (a model). A key that was first used 10 s after the upgrade executed at two gateways, both times under engine 3.

**Cause.** A call loses its key if the routing table says engine 1, and an idle client uses a table of up to a minute once more.

**Fix.** Before a chosen key is dropped, `FetchRuntimeInfo` confirms the version. It asks the validators if the table is over 5 s old, or shows a pending upgrade.

**Test.** Both cases of `TestFirstCallAfterAnUpgradeFromEngineVersion1HasItsKey` failed before. The tester's script passed in its one rerun.

**Cost.** Between the vote and the upgrade, each such call waits for one read of the ledger, which a gateway's calls share. In a tester's one run each, a keyed `submit --unordered` fell from
2,403 to 95 lines/s during that time. A call that is signed under
engine 1 still has no key if it executes later; that is the open part of [K8](bug-K8.md).
