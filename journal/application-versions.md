# Two versions of the bundled applications

A lot that was recalled in transit could still be received and dispensed, one mistyped expiry blocked a lot for ever,
and `settle` showed each party the other's balance. Every fix changes outcomes, and nodes execute old rounds again
after a crash, so version 1 has to stay.

## Keeping version 1

| Option | Verdict |
| --- | --- |
| Copy the applications and the SDK | About 1,500 duplicated lines, with a second copy of the `unsafe` codec. Not built |
| Test the version inside each method | Argument and result types differ too, and the examples would be harder to read. Not built |
| Version 2 is the code, and a `version1.go` wraps it | Chosen |

Shared code can change version 1 by accident, and it nearly did: once `Set` kept unknown fields, version 1 would have
written other bytes on rows that a module had left behind. Hence `Application.DiscardUnknownFields`. A test hashes the
outcomes and states of 6,000 seeded calls for each application, starting from such rows. The expected hashes come from
the source of 0befe2f.

## Checking a history across the upgrade

Recording the version in each history line was the first idea. It fails for modules, which have no application
version, and for histories that other tools write. The checker instead replays version 1 until the first transaction
that it cannot explain, and then replays everything with the upgrade in that round. One candidate suffices, because
the versions write the same rows wherever their outcomes agree. The weakness is that a network which wrongly stays at
version 1 passes, so `bench` requires version 2 and the result lists the upgrade rounds.

## Keys in a load run

`ExecuteCall` signs a keyed call again when it expires. A repetition has a position of its own in its round, and a
history has one record for each line, so the runner signs once, under a key that nothing else uses. A proof that this
one attempt has expired then makes the line `refused`.

## Shard times

Four shards of 100 tx/s that ran an hour apart were reported as 400 tx/s, because each counted from its own start.
Refusing shards that start apart would need a tolerance that is wrong for someone. Reports now share one time axis.
