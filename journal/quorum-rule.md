# The quorum rule

## Problem

Seven primaries execute a round, and five backups step in when one of them is slow or disagrees. What
must validators see to finalize it? The rule decides how many colluders can forge a result, how many
failures stop a runtime, and what a dispute costs in blocks. With a faulty member in 5% of all
committees, disputes are normal operation.

## Options

1. **Unanimous primaries, or else a majority of the backups.** One primary can start a dispute, so it
   and three backups forge a result.
2. **Any 7 of the 12.** The backups add votes to the same count.
3. **9 of 13**, a two-thirds rule with four tolerated failures.
4. **7 of 7**, without backups.

Exact chance that one uniform election from 25 operators lets colluders forge a result:

| Colluders | 1. Backup majority | 2. 7 of 12 | 3. 9 of 13 | 4. 7 of 7 |
| --- | --- | --- | --- | --- |
| 4 | 0.55% | 0 | 0 | 0 |
| 6 | 5.1% | 0 | 0 | 0 |
| 8 | 15% | 1.0% | 0 | 0.0017% |
| 13 | 54% | 42% | 8.1% | 0.36% |
| Executions per normal round | 7 | 7 | 9 | 7 |
| Failed members always tolerated | 3 | 5 | 4 | 0 |

## Choice

Option 2. At the same cost as option 1 it tolerates six colluders instead of three, and five failures.
Options 3 and 4 are the same rule with other sizes, which each runtime can set.

It also removes disputes from the validators. They see one commitment with exactly seven votes,
whoever cast them, and keep no timer or per-round state. Under option 1 they would have to learn that
a dispute exists before a smaller quorum counts.

Two quorums of 7 in 12 overlap in only two seats, and honest members vote on competing inputs anyway.
That is safe because a quorum proves only that one honest node computed the output. Uniqueness comes
from the validators' order.

## Cost

Measured on an 8-core AMD EPYC at load 2.

| | |
| --- | --- |
| Commitment | 692 bytes; 772 with the longest name and the largest numbers |
| Block of 130 commitments over 40 runtimes, signatures verified in the pool | 1.9 ms, application hash included |
| The same with its 910 signatures verified in one batch | 15 ms |

A profile at 20,000 tx/s put 32% of a validator's CPU in admitting commitments to the pool, and only
half of that in signatures. Most of the rest decoded the same rows for every commitment. Sharing them
between two blocks cut that part, for 130 commitments, from 15.7, 9.3 and 8.8 ms to 3.1, 3.0 and
2.9 ms (alternating runs at load 80).

An aggregate BLS signature would save about 400 bytes, and took about 2 ms to verify in a prototype,
against 0.1 ms here.

## Consequences

- Exactly a quorum is required, not at least one, so the size is constant. An absent primary is then
  visible, and is counted. A proposer can omit a vote on purpose, so the count informs governance
  and never the election.
- Only a vote on the finalized input with another output convicts. A vote on a losing input is
  honest behaviour during a takeover.
- The hypergeometric odds are too optimistic for a real pool. If only 12 of 25 operators are ready,
  seven colluders among them win every election. `maren runtime show` therefore samples the real
  election instead of using the formula.
