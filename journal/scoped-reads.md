# Scoped reads: attested answers instead of proofs

## Problem

An account with only `provider:north` listed every other provider's claims, with patient, code and note,
and fetched their events and receipts. Checking the requested range is not enough. A range proof shows
the keys on both sides of it, and a service key contains a patient's ID. Its sibling hashes confirm guesses
of other rows. A page of outcomes cannot be filtered either, because its completeness rests on showing all.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Trust one host's filtered answer | Gives up verification, which is the product's point |
| Salt every row and hash every key | Loses prefix scans, changes every state root, and cannot serve "claims whose payer is Q" |
| A tree for each scope | Every write updates several trees, on the main path. Roles that depend on a value need an index |
| Each seat answers at its own newest round | In a timing model, seven seats agree in only 41–82% of the reads |
| The client asks seven seats itself | Seven connections and copies of each answer, and a browser has one relay |
| One host picks the round, and the seats evaluate it again and sign | Chosen. It needs the same assumption as a round's result |

## Decisions within that design

**The host chooses the form.** The first sketch had a request of its own for scoped reads, to which a
client would switch after a refusal. One lying host could then move an auditor from proofs, which need no
quorum, to attestations. Now the signed query is only added to the usual request, and a false hint costs a
signature. The host also keeps authenticating by its cached credential, so only the seats verify a new
signature.

**A quorum first, and not all twelve.** Asking everybody costs 12/7 of the work. The host asks the others
after 50 ms or a failure, and moves a seat that missed the quorum to the end of its list. Five silent seats
delay one read by 50 ms, and the next by nothing.

**A seat's refusal is not the host's.** If a host passed on any seat's `PRUNED`, six liars would make every
honest host say it, and a stream without a cursor would start later than it could. The host passes a code
on only if a quorum gave it. For the same reason a seat that has released the host's round says `BEHIND`,
unless the client chose that round.

**Scopes come from the epoch's descriptor, and not the round's.** An idle runtime has no round under its new
descriptor, and would keep the old scopes for ever. The leaf covers the epoch, so all seats use the same ones.
A host that lacks the module refuses scoped roles rather than take them for unrestricted.

**The committee comes from the client's routing table.** A proof of the `committees/` row in each answer
would be several times the size of a point read. The price is one request to a validator at each epoch, and
after an idle period.

**A seat does not check that it has a seat.** What it signs is true in any case, and the check would make it
wait for the ledger at every handover.

**Announcements.** Every seat must keep the round of a paged read, but evaluating each page on 25 seats
would triple an export's cost. Those outside the quorum check only the signature and the roles.

## Cost

A seat needs one signature check and one row for each point read, and one signature for each request. The
target was 5,000 reads a second on one core, which leaves 200 µs.

| Queries in a request | Reads per second | CPU time per read |
| --- | --- | --- |
| 1 | 9,400 | 92 µs |
| 8 | 18,700 | 50 µs |
| 256 | 25,000 | 39 µs |

These are single runs of `BenchmarkSeat` with `-cpu 1`, on 8 cores with a load average of 85. They use
2,000 claims in memory, and exclude gRPC and TLS.

With reads spread over 25 hosts of 40 runtimes, most requests hold one query, so the first row matters most.
The host and the client then each verify a quorum's signatures for every read.

## A hedge that fed itself

With 9+6 seats, attested reads took about 15% of the compute nodes' CPU time in the reference run. The time in signatures implied 16 to 20
requests for each read, where ten form a quorum. The fixed hedge of 50 ms was barely above a round trip on busy machines. Each hedge demoted
the late seats for 30 s, and also those that it had only just asked. So every seat was always demoted, and the host asked nearly random
sets, of which the margin quorum needs large ones. Those included reserve seats, which then had to stay eager.

Now the hedge waits for twice the time that half a quorum takes, and a valid answer ends a demotion unless a quarter of the seat's
answers are late. A busy host also sends a seat at most one request in that time, up to 40 ms.

`TestBusyMachinesInFourSitesCauseFewRequests` models 7+5 of 25 seats in virtual time. Three quarters are 30 ms away, and each answer has an
exponential delay with a mean of 8 ms. A quorum without the proposer has eight.

| Reads a second at the host | | Requests for a read | Evaluations for a read | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 5 | Before | 18.9 | 18.9 | 50 | 81 |
| 5 | Now | 8.2 | 8.3 | 50 | 82 |
| 67 | Before | 18.0 | 18.8 | 51 | 83 |
| 67 | Now | 3.8 | 8.4 | 63 | 95 |

The evaluations show the gain of the first two changes, and the further fall in requests that of the third, which costs a busy host's reads 12 ms.

## What remains

- A row that its value hides takes longer to evaluate than an absent one. The answers are the same bytes, but
  nothing hides that time.
- A host can repeat a query until it expires. That uses the budget of its own operator for the account, and
  can keep one round pinned in the account's name.
