# Superseded proposals counted as open

An independent test (a model) found it by reading. A member with 16 superseded proposals could open no other until they expired, by default after 14 days.

**Cause.** The count excluded only enacted and expired proposals. It also included those whose halt height had passed.

**Fix.** Under protocol 3, neither kind counts. Their rows stay until they expire, since a deleted one could be opened again from its old ballots and undo
the later decision. A second limit of 64 bounds those rows.

**Test.** `TestSupersededProposalsDoNotCountAsOpen` failed before the fix.

**Cost.** Opening a proposal reads up to 64 others and their subjects, instead of 16.
