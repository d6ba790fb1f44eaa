# A host deleted its proof of a rollback after answers that acknowledged nothing

An independent review (a model) found it by reading. After an interruption, a host keeps its previous block until more than two thirds of the
validators have answered its report.

**Cause.** Reports accept any node key, because a restored validator may have an earlier one. So anything at a validator's address counted,
also a proxy whose HTTP 404 gRPC maps to `Unimplemented`. So did refusals: those of a validator that syncs, has halted, cannot verify the
block, or has failed to store it.

**Fix.** The block still goes to any key, and a conflicting block from any key is still verified. But there are now two counts:

| Count | Needs | Effect of over two thirds |
| --- | --- | --- |
| Answers | The registered node key, and success or a final refusal | The host stops sending to all validators |
| Acknowledgements | That key, and success for the block itself, without a claimed conflict | The host deletes the block |

A validator accepts a block of its own chain without verifying it, so an ordinary block gets its acknowledgements at once. Without the first count, every
host would open a connection to every halted validator twice a second. Now it asks one of them at a time.

**Cost.** A block that the validators refuse for ever, such as one before `min_evidence_time_unix_s`, stays among the 64 kept ones and costs its host
two reports a second.

**Tests.** `TestAnswerWithoutTheRegisteredNodeKeyDoesNotCount` and `TestRefusalIsNoAcknowledgementAndIsRepeatedToOneValidatorAtATime` failed before
the fix, over TLS on loopback. The other users of unpinned connections act only on proofs.
