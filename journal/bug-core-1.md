# A crash after a skipped round halted the chain

Found by an independent test (a model). With one of four validators down, it killed the other three after they had
skipped a silent proposer's round. They made no block after any restart.

## Cause

The skip was scheduled while the nil prevote was being signed. Consensus could take that timeout before the queued prevote,
and sign the precommit while the prevote was not in the log. The signer repeats only its latest message. The round then
had two prevotes and two precommits, for which CometBFT schedules no timeout.

Two leads had the same effect, a prevote that is never sent. A nonce enabled signing on another goroutine, after consensus
could have asked for the next height's prevote. And it enabled nothing while the validator lacked the surveyed block, whose
only holder can fail.

## Fix

- The skip is scheduled when the own prevote enters the log.
- A round without a quorum of prevotes gets a nil precommit after eight propose timeouts, which is safe at any time. That
  covers every lost or refused prevote, and the disks that a released binary has left in this state.
- `Commit` enables signing on the consensus goroutine, and so does the start before consensus runs. One block below the
  surveyed one is enough.

## Tests

`TestSkippedRoundEndsOnlyAfterTheOwnPrevoteIsLogged`, `TestRoundEndsAlthoughPrevotesAreLost` (one lost prevote among three
validators, and two among four) and `TestCommitOfTheNonceEnablesSigning` failed before the fix. The two leads about the
nonce were not seen on real processes.

The original script resumed in 17 of 17 attempts, in one run of 150 s. It had shown the bug at attempts 1, 4 and 11.

## Cost

A height that has waited 4.8 s for a quorum may need one more round once that returns.
