# A Byzantine proposer could hold back the time of its block

A lead of an independent test (a model), reproduced with a scripted proposer against the real consensus engine.

CometBFT accepts two medians of the last commit's timestamps. With three precommits of four validators, the legacy one is the
earliest, which the proposer can supply itself. Its block could then carry any time after its parent's.

A validator now prevotes only the strict median, which every release proposes. Validity is unchanged, so committed blocks replay.
It still prevotes a block that a quorum has prevoted in an earlier round: validators of an earlier release may be locked on it,
and a refusal would stall that height.

`TestLegacyMedianGetsAPrevoteOnlyAfterThoseOfAQuorum` failed before the fix. The cost is one more median for each proposal.
