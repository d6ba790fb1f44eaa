# Admission of callers

The [check of bad input](independent-checks-input.md) left two faults. No rate was limited, and slow callers could
fill the consensus port, the debug listener or the relay's memory. [limits.md](../docs/limits.md#listeners) has the result.

## Connections and memory

| Option | Why not |
| --- | --- |
| Stop accepting at the limit, as before | The caller who came first locks out the rest |
| A fixed quota for each address | A devnet has 600 nodes on one address. A quota that fits them protects nothing |
| Shorter deadlines | A caller only has to reconnect more often |
| **Evict from the source that holds the most** | Chosen. It needs no further number, and one source may use everything while it is alone |

The gRPC servers already evicted, but across all callers, so one that kept reconnecting removed every idle client.
CometBFT creates its own listener; there a connection filter opens the account, and the peer filter closes it. Behind
2,500 silent connections, a new one waited 5,961, 5,924 and 5,902 ms for the validator's first byte, and now 66, 63
and 34 ms (one machine, load average 2).

The gateway's memory still refuses the newest request. Its callers hold the token, and under overload evicting the oldest
would end every request just before its receipt.

## Rates

One load generator sends 25,000 tx/s. A limit well above that would allow several cores of signature checks. So a compute
node counts only requests that prove to have no valid signature or role. A single bucket would let one session lock out its
whole address, which on a devnet is everyone. Half of it is therefore kept for sessions that have not failed, and those are
checked one request at a time until they prove a role. An authorized request pays 3.5 ns. Of 300,000 transactions without a
role in 5 s, all but about 25,000 were refused.

A validator's excess is delayed instead of refused, so it is not even decoded. A penalty for invalid signatures would be
tighter, but hubs forward without verifying, and one Byzantine validator could get the honest hubs throttled. For the same
reason a hub accepts only a quarter of the rate. The check takes 0.36 µs for a batch of 67 messages. The bound is loose,
because any validator may be a hub: 32,000 checks a second are about two cores.

## The time to a refusal

The pool refuses at once, but only after the signature check and the replica's lock. With 60,000 tx/s on one session and
the whole devnet on 8 cores, refusals waited in the queue before those. A refused account is now refused before both, until
the next finalized round or for 50 ms. Two alternating runs on each of three virtual machines:

| Version | Refusal p50, ms | p99, ms |
| --- | --- | --- |
| Before | 907, 1,068; 2,308, 898; 812, 1,502 | 3,254, 2,236; 3,939, 1,601; 1,971, 2,712 |
| After | 947, 639; 562, 146; 241, 381 | 1,998, 1,735; 1,104, 330; 864, 649 |

What remains is the wait behind the session's admitted transactions, which were 57 to 77% of all. Refusing by the length of
that queue would remove it, but would also refuse a burst that the pool has room for. It was not tried.

## Queries behind a slow disk

A session had four workers, each of which took a message's transactions and then its queries. Four blocked reads
therefore stopped it from receiving transactions. Queries now wait for four workers of their own. A bounded queue
would only have postponed the stall, so the waiting queries are charged to the clients' memory budget instead. A
repeated transaction that has already executed still reads its receipt on a transaction's worker.

## An oversized Content-Length

The relay and the gateway read a body up to their limit before they refused it. Refusing by the header alone
failed another test: a client that writes its whole body before it reads got a broken pipe instead of status 413.
They now answer first and discard afterwards. The debug listener's profiles parsed posted forms, and now read no body.
