# K24: a proposal stayed open with enough approvals

Found by an independent test (a model). After a member's removal, a proposal showed "open with 3 of 3 approvals".

**Cause.** Only a new approval counted the votes, and an approver's second ballot was refused.

**Fix.** Under protocol 3 that ballot is valid once the approvals suffice, and enacts the proposal. `governance list` says so. Enacting
all such proposals in the removal's block was rejected: its cost has no bound, and nobody would see a guard's refusal.

**Test.** `TestRepeatedVoteEnactsAProposalThatARemovalHasGivenAMajority` fails with the gate off. No cost.
