# Reserve seats

## Problem

Six dead or lying seats of 7+5 stopped a runtime until a later election, although 13 more hosts held its state.

## Options

Figures are from the simulator, with 7+5 of 25 hosts.

| Option | Verdict |
| --- | --- |
| Elect again after a stall | A coalition could stall until it wins the draw |
| Let readiness expire sooner | A denial of service could then steer elections |
| Reserve seats, with data pushed after the commitment | With all primaries killed, a finalized round was on no survivor in 9 of 60 seeds of a prototype |
| Reserve seats that start after b+1 failed turns | By arithmetic, a stall of 6 to 16 s |
| Reserve seats without a stall timer | Either they never vote for a challenger, or two faulty backups can seize the runtime |
| **Reserve seats that judge stalls, and a copy to the backups before each vote** | Chosen |

With all seven primaries killed, 16 seeds stalled for 1.7 to 2.4 s. Of that, 1.5 s are the turns of the six dead seats.
On a devnet with 3+2 of 8 hosts at 100 tx/s, killing the three primaries gave a stall of 1.1 s in one run.

## Costs

- The second quorum is an assumption of its own: any 15 of 25 operators can finalize a wrong result. They already won
  about 70% of the elections.
- A `committees/` row names 25 seats instead of 12.
- Sending reserve seats every commitment would double the signature checks of a round, by count. They get only alerts,
  and heartbeats while one is pending. They therefore see a crash up to 400 ms later than the members.
- Hosts replay only certified rounds, because any seat could otherwise make them hold 400 MB of state for 12 MB of
  unsigned data. A host that gets no commitment now replays after the block, which adds that time to its own answers.
