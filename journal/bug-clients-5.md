# clients-5: one cut-off host blocked ResumeTransaction

Found by an independent test (a model). Three hosts refused a long expired transaction. The fourth was cut off from the validators, pooled it and never answered.

**Cause.** A submission ignores refusals while any attempt is open, since that host may still get the transaction executed.

**Fix.** For `ResumeTransaction`, the usual number of `EXPIRED` refusals ends the submission. Its search of the history then gives a proved verdict, which
no open attempt can change. `SubmitTransaction` has no such search, and still waits.

**Test.** `TestSilentHostDoesNotBlockTheResumptionOfAnExpiredTransaction` failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** None is known.
