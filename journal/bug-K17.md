# Validators that started with clocks ahead stopped the chain

Found by a model that read the code. A start adopted the system clock. With half of the clocks a day ahead, the median of the
precommits put the next block a day ahead, and block time never goes back.

## Fix

An outage and a wrong clock look the same, so a start over 30 s after the latest block now counts as a jump from that block's
time. The validator's precommits continue from that time until block time agrees with its clock, or the prevotes of more than
two thirds are at most 30 s behind it. That takes no delay, and the prevotes of the first round normally suffice.

`TestStartWithClocksAheadDoesNotStopTheChain` failed before the fix in both cases with wrong clocks. It runs real engines in
simulated time. No test set the clock of a real process.

## Cost and limit

While a third of the clocks are ahead after an outage, block time can lag by the length of that outage, and clients refuse
reads as stale. Correcting the clocks ends that. If more than two thirds start with clocks that are ahead, every input equals that
of a long outage, so no rule can tell the two apart.
