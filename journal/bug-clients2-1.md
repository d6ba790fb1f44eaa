# clients2-1: a scoped stream skipped the events of a new role

Found by an independent test (a model). After a confirmed grant, a lagging host attested a page with the old roles, and the cursor moved past the new role's events.

**Cause.** An event request's `min_round` was at most the cursor's round. That suits a proof, but an attested page depends on the roles at the host's tip.

**Fix.** Both clients require an attested page to be at least at their highest verified round, and `maren events` passes the home's round. For a
grant that another client has confirmed, a seat refuses events of a round since which the account has gained a role.

**Tests.** `TestScopedEventsAreEvaluatedNoEarlierThanTheHighestVerifiedRound` and `TestEventsAreNotAttestedAtARoundBeforeAGrant` failed
before. The TypeScript change has no test of its own.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** A lagging host cannot answer a scoped stream until it has caught up.
