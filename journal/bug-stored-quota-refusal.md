# A refusal for the key quota stayed in a state directory of 50018ec

Found by an independent test (a model), as a lead. `submit` of 50018ec sent a file under a full key quota. After a vote had raised the quota, the new binary
still exited with 2, and executed nothing.

**Cause.** That release stores the refusal as the call's outcome, also in the gateway, and a stored outcome is replayed.

**Attempt, undone.** 7d18662 and 8998aa0 read such a record as having no outcome, and signed the call again. Another independent test (a model)
then showed a double effect, verify-sdk-1: an operator who had been told of a final rejection sent the line as a new call, and a repetition of the
unchanged file executed it too. The change also reopened an application's own error of that name under engine 2, by reading.

**Result.** An outcome that was reported as final stays final. It is true that the call had no effect, and the changelog says to send it as a new one.
`TestRefusalThatWasReportedAsFinalIsNotSignedAgain` fails with the attempt, and the tester's script passed in its one rerun without it.

**Cost.** The user must send such a line again as a new call.
