# A validator that switched keys during its replay exited

Found by an independent test (a model). A validator was killed, its rotated keys came into force, and its next start ended with
`replay blocks: error on replay: context canceled`.

The switch of keys cancels the node's context, and so does SIGTERM. CometBFT's replay returned that as an error, with the
storage still open. The replay now runs to its end, and the validator then stops as it does at any other time.

`TestValidatorThatIsStoppedDuringItsReplayClosesItsStorage` failed with the fix disabled. The original script passed in one of one runs.

The cost is that SIGTERM waits for the replay, which is at most 1,024 blocks after a crash.
