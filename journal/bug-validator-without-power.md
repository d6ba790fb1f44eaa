# A validator without voting power was ready

Seen once by an independent test (a model). A replaced validator answered `/readyz` for an epoch before it had power, so a
rolling restart that waits for readiness could stop the next one and pause the chain.

Readiness now requires that the ledger's summary names the validator. `TestValidatorWithoutVotingPowerIsNotReady` failed with the
check disabled. It was not repeated on real processes.

The cost is that a new validator is unready, and logs `not voting`, until the epoch that gives it power.
