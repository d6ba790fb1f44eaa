# Keeping a host's state

## A sync destroyed the only honest copies

A sync replaced the state in place, and began once a quorum of operators had answered that the next round was
pruned. With 12 seats that crashed after voting and 7 lying hosts without a seat, every seat overwrote its
state with one genuine chunk, and a confirmed transaction was gone.

| Option | Verdict |
| --- | --- |
| Count only the answers of seats | The earlier fix had already added a count, and this finding broke it. Any count needs an argument about who may lie, across epochs |
| Close the replica and sync into a second directory | Safe, but not live: all seats sit in a sync that cannot end, and none serves its batches |
| **Sync into a second directory while the replica runs** | Chosen. A false answer costs a download, so the decision to sync needs no proof, and the count and its constant of 512 rounds went away |

The second copy starts as a Pebble checkpoint, which is hard links, so the comparison of held rows still
works and the start costs no space. A checkpoint omits memtables when the write-ahead log is off, so the store
flushes first. Both copies share the round log. The spool used to delete all write logs below its base,
which would now have removed what the old state needs after a crash.

The cost: Pebble cannot be renamed while it is open, so the finished copy is closed and opened again. That is
the time of a restart, 2.5 to 6.7 s at 50 GB in the earlier measurements, and was not measured again. It runs
beside the feed, or it would have paused the node's other runtimes.

## Rounds whose proofs exist nowhere

| Option | Verdict |
| --- | --- |
| Let a new block include an old commitment again | It would restore the receipts too. But a round's block also proves that a read is fresh, so anyone could make an old round look current. Rejected |
| Add a chain of headers to the receipt format | Needs both verifiers to change, for a case that validators now prevent |
| **Apply the rounds by parent hashes, and give up their receipts** | Chosen. The round log holds a placeholder, and one check where answers leave the node turns it into a refusal |

The first plan had each voter recover alone. That leaves fewer than a quorum if a backup voted in only the last
round, so hosts also fetch the headers from each other. That still failed for three or more such rounds across a
handover, with no node that voted in all but the last.

| Option | Verdict |
| --- | --- |
| Request the proposals through the round protocol | It checks the proposer's signature, and the ledger no longer names that committee |
| Apply the old committee's rounds first, and serve their headers | Nothing shows yet that those rounds are the finalized ones |
| **Fetch other hosts' saved proposals into the same search** | Chosen. The tip's parent hash authenticates the whole sequence, so a false proposal costs only its execution |

A search with the node's own proposals runs first, so no peer can delay a recovery that needs none. Another host's
proposal must name the descriptor of its parent or of the tip, since that host could otherwise choose the code.

## A second chain

A block below the node's own proves nothing, since a validator may lag. Waiting for the node's nonce on the other
chain would prove it, but only after taking part in it. Block time increases with the height, so a lower block with
a later time is a proof by itself. A running feed drops lower blocks, so the node starts a new one after 10 s of silence.

## Damaged files

Setting Pebble's corruption handler was expected to be enough. The test that flips bits showed otherwise:
v2.1.7 panics on a damaged footer of a blob file before it calls the handler. The store's file system now checks
that footer first. A changed name in Pebble's `OPTIONS` file is still an ordinary error, which stops the node at
its start.

## Readiness during a backfill

Staying unready until every host has answered would let one dead host keep every new node unready for ever.
Becoming ready at the first failed fetch would hide a host that is restarting. The node waits 10 s, and a metric
shows what it still lacks.

That made a node ready when no host had answered at all, and its operator then wiped the next one. The 10 s now apply
only once most operators say that they lack the round. A backfill also ended at a round without a proof, so replacing
every host lost all receipts before it. It now takes that round by its child's parent hash, and goes on.
