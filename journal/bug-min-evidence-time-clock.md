# A clock behind `min_evidence_time_unix_s` made `node.toml` invalid

A lead of an independent test (a model). A validator that booted with a slow clock exited, and other commands refused its directory too.

**Cause.** The setting's upper bound was the present time. That bound has a purpose: a validator that signs before that time would ignore
the evidence of a later rollback.

**Fix.** The bound is the year 2200, which still refuses milliseconds. The validator logs `waiting for min_evidence_time_unix_s`, and
signs nothing until its clock has reached that time, as for the genesis time. Clamping the setting to the clock would have let
the abandoned blocks halt it.

**Tests.** `TestMinEvidenceTimeIsValidWhateverTheClock` and `TestValidatorWaitsUntilItsClockReachesMinEvidenceTime` failed before the fix.

**Cost.** A mistaken future value gives an unready validator and a warning instead of an exit.
