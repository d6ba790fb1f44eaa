# A gap's mark was deleted while the only holder was suspended

Found by an independent reading of the code (a model). The test below then showed it.

**Cause.** Suspended and convicted hosts are not asked, so "every host lacks the round" held, and the backfill deleted
the mark for good.

**Fix.** A mark is deleted only when the round below it is stored or the marked round is pruned. While a host is
excluded, the node answers `PRUNED` instead of `NOT_FOUND`, and its reinstatement voids the denials.

**Test.** `TestBackfillKeepsItsGapWhileTheHolderIsSuspended` failed before the fix.

**Rerun.** There is no script.

**Cost.** A mark can stay on disk until its round is pruned.
