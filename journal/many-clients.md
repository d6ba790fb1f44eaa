# Serving tens of thousands of clients

## Problem

[The baselines](many-clients-and-subscribers.md) collapsed at 2,000 clients on four cores. Clients already used a near member, which forwards to the proposer
([near-hosts.md](near-hosts.md)), so the proposer's connections were not the limit in steady state. These were:

| Cost | With 30,000 clients, by calculation |
| --- | --- |
| Three reads at a validator every 5 s, each with a block | 18,000 calls a second, and a connection for each client |
| One more after each pause of 5 s, to detect a second chain, before the call returns | Most calls at 4,600 tx/s |
| The whole registry at each start and change | 30,000 times 600 rows |
| A stall gives a client three unanswered requests, so it counts as busy | 7,000 handshakes with one proposer, and up to five more for each client |
| A stale block makes a client ask all validators | 3 million handshakes in a halt |
| A session takes 32 KiB of the node's 256 MiB | At most 8,192 sessions, whatever the limit of connections |
| A client keeps 256 proofs and 256 blocks | Megabytes for blocks that it never sees again |

## Decisions

| Question | Choice | The alternative, and why not |
| --- | --- | --- |
| Where does the routing table come from? | One call to the host in use, which caches ranges of one validator's block | The feed's proofs are free, but their tip is up to 1.3 s old, which a new process would notice, and they cover only hosted runtimes. Changes on answers would not give an attested read its block of the last 10 s |
| Which registry rows? | Point proofs of the runtime's hosts, if they are at most an eighth of the nodes | No proof shows that a list of hosts is complete, short of a new ledger row. So the client requires every seat and operator, and reads the whole registry before it reports missing history |
| Who confirms the highest round after a pause? | The host adds its hash to the answer | One validator could also repeat an old proof, so nothing is lost. An unbroken session would prove as much, but elections end sessions |
| What makes a client small? | Its rate of calls | Its unanswered requests rise in exactly the situation that matters |
| Where does its first hedge go? | Another member | The proposer exposes a host that withholds at once, but gets every client in a stall. Such a host now delays three transactions by 1 s instead of one |
| Which host does its liveness check add? | One in another region | The next near host is lost with the site, and a check without any answer demotes nobody |
| A handshake budget at the node? | None beyond the existing rate for each address | Hosts were never the saturated side. Before the handshake, a client looks like a peer, which must not wait |
| A cheaper key exchange, or resumption? | No | Go's hybrid key shares took 10% of a collapsed generator. Dropping them weakens confidentiality, and most handshakes go to a host that is new to the client |
| Do the clients of `maren load` share verified blocks? | No | It would save 0.34 ms for each answer, which real programs pay |

## Measurements

One machine with 32 cores and other load (load averages of 30 to 170), one `claims` runtime, four validators, one run each. Latencies say little there.

| Version | Clients | Load | Result |
| --- | --- | --- | --- |
| Routing from hosts, and the rules for occasional clients | 4,000 | 2,000 tx/s | p99 121 ms and 898 ms in two runs. The validators held 77 sockets, none of a client |
| With excerpts; 8 runtimes | 2,000 | 1,000 tx/s, reconnection | Normal after 1 s; at most 657 ms |
| The same; one runtime | 30,000 | 1,500, then 4,600 tx/s | p99 171 ms, then a collapse. The six generators got about 8 cores, and lagged by 1 s within a second |
| With bounded measurements and no redialing | 4,000 on 4 cores | 500 tx/s, reconnection | Collapse: 1,629 unknown, 5,100 connections to validators, 108 s of the generator's CPU time |
| With the guard for a late process | The same | The same | Normal after 3 s; at most 2.7 s, no connection to a validator, 44 s |
| With bounded measurements and no redialing | 15,000 | 2,000 tx/s, reconnection | Collapse: 10,798 unknown |
| With the guard for a late process | The same | The same | Normal after 10 s; 162 transactions expired after their 8 s |

The guard's two parts, the scheduling probe and the bound on starting clients, were not measured separately. In a network of 28 nodes, a first table had 8.7 KB with an
excerpt and 11.5 KB with the registry, and a later one 2.7 KB.

On 40 machines, before the guard, 30,000 clients at 4,600 tx/s had a p99 of 314 to 329 ms against 226 with one, and the hosts used 29 cores against 13. Their
reconnection saturated the generators, which had 1,875 clients on eight cores, and did not recover.

## Wrong guesses

- **That fewer hedges would end the collapse.** The first rules applied only once a client had measured its host, so a starting client had none. With that fixed it still
  collapsed: in a saturated process every timeout fires, each for a good reason of its own, and each starts a handshake.
- **That the nodes needed protection from handshakes.** The generator was saturated in every collapse.

## The limit

A runtime holds as many clients as its members have connections: 14 times 5,000 with 9+6 seats and 20,000 descriptors, by calculation. A full node evicts its longest idle
connection. Before that, CPU time limits it: every answer has its own packet and block, which doubled the hosts' cores. A client takes about 0.3 MB in a generator,
and a host about 0.1 MB for its connection, by resident memory.

## Not done

- A site cut with many clients was tested only in the route's simulation.

[Another entry](many-clients-gateway-and-typescript.md) covers the gateway and the TypeScript client.
