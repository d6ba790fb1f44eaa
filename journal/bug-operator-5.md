# No alert fired for an unready node without a readiness gauge

Found by an independent test (a model). A compute node that joined after the genesis restarted without a validator.
`/readyz` failed, but it exported no `maren_ready`.

**Cause.** `/readyz` takes a missing gauge for unready, and the rule `maren_ready == 0` did not.

**Fix.** `MarenNodeNotReady` also fires for a node that answers scrapes without that gauge. That covers suspended nodes,
validators before their gauge exists, and earlier binaries.

**Test.** A new case in `deploy/alerts_test.yml`, which fails with the earlier rules.

**Rerun.** The script passed in its one run.

**Cost.** The alert also fires for a suspended node that still runs.
