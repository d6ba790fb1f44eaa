# The successor of a lost runtime

## Problem

After a backup, one transaction and the loss of every host's files, `runtime restore` exited with 0 and the runtime never served
again. Its hosts logged `syncing 0.0 of about 0.0 MB`. Rolling it back is no option: round numbers would get a second meaning, and
receipts, cursors and caches would be silently wrong.

## Decisions

These rules are argued and tested on the ledger and on real processes. No model checked them.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Idempotency keys | Not inheriting them: a retry that states no first attempt executes again | The state keeps the key rows, and clients hash with the first runtime's name |
| A client that does not know that name, because it is old or signs offline | Trusting it: its hash looks new, and the call executes twice. Encoding the name in the successor's: that changes the hashes of existing names, or the rules for names in every message | A flag in the key. The engine answers a key without it with `key_window_expired`, which every release takes for an unknown outcome |
| The round in an inherited key row | Keeping it: it would name an unrelated round of the successor | 0, which clients report as "executed in a predecessor" |
| The lost range | Letting the ledger fill in the last round: members would vote without seeing it | The proposal states it, and fails if the runtime has finalized another round |
| Learning the hosts' rounds | Readiness after a probe, which shows only who has the *last* round | `held_rounds` in the statement, sampled once for each probe, so a busy runtime causes no further statements |
| Overriding a host | Naming nodes: a member could object from ever new ones | Naming operators. A false claim then costs one more proposal for each lying member |
| Hosts of earlier releases, which cannot state a round | Taking silence for loss | They must be named |
| Reads of the replaced runtime from a host that returns | Serving them as for a retired runtime: a reader would see frozen data, lost rounds included | Hosts and clients refuse everything. An offline backup reads the data |
| Following the successor automatically | A caller must first account for its lost receipts | An error that names the successor and the range |
| A gateway's stored outcomes | Replaying them: a lost call would be reported as done. Sharing records with the successor: its repetition would be a conflict | The gateway checks the descriptor first, and a successor has its own records |
| What a plain import of a backup gives | Only rows: the obvious commands would then execute calls twice | A successor's state. `deploy` refuses it without `--replace`, and `--rows-only` makes a copy |
| The exit status of a restore below the tip | Always failing: an old backup is a valid start for a sync | Failing unless a running host has the finalized round |

The ledger cannot check that the initial state stems from the declared round, because it keeps no old roots. The members do that with
`import --verify`, which checks the backup's proof from the genesis.

## Remaining

1. Generated keys do not follow a call to the successor: those of `maren tx`, and the derived ones of `maren submit`, which
   therefore refuses lines that it has sent to the predecessor unless it gets `--new`.
2. A gateway that reaches no validator within 2 s still replays its stored outcomes of a replaced runtime. So does any gateway
   for up to 5 s after the vote.
3. A host's claim covers applied rounds only, and neither saved proposals nor a quarantined state.
4. A repetition's receipt could come from the predecessor's backup or from a returned host. Nothing serves it.
