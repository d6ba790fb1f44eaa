# A validator without voting power was ready

Found by an independent test (a model). A replaced validator answered `/readyz` for an epoch before it had power, so a
rolling restart that waits for readiness could stop the next one and pause the chain.

Readiness now requires that the ledger's summary names the validator. `TestValidatorWithoutVotingPowerIsNotReady` failed with the
check disabled. The original script passed in one of one runs.

The first version also kept a suspended validator unready, which `TestFilesOfTheReleaseOpenWhole` showed. Waiting for that one
would never end and protect nothing, so it is ready as before.

The cost is that a new validator is unready, and logs `not voting`, until the epoch that gives it power.
