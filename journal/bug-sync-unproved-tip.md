# No host could sync to a tip without a proof

Found by an independent reading of the code (a model). The test below then showed a sync that never ended. The empty
round that makes the tip provable can need that host's vote.

**Cause.** The spool took only rounds with a proof.

**Fix.** The spool checks such a round against the header that the ledger's state proves, and stores it with a
placeholder.

**Test.** `TestHostSyncsToATipWhoseProofExistsNowhere` failed before the fix.

**Rerun.** There is no script.

**Cost.** The placeholder is no proof, so the host cannot serve a receipt from it.
