# K27: contradictions between the documents

An independent reading of the brief and the documents of 50018ec (a model) listed 23. Most arose because a change updated one page and
not another that stated the same fact. Each was decided by reading the code; none was run on a network, and no test covers the wording.

| | Contradiction | What the code does | Resolution |
| --- | --- | --- | --- |
| C1 | The brief says "never a wrong result", but a colluding quorum can finalize any state | `ledger/commitment.go` checks only the quorum, since validators execute nothing | **Not resolved: the brief holds only within the fault model.** 13 of 40 members can win a quorum. guarantees.md now says so too |
| C2 | The brief has only a backup committee; the documents add a quorum with reserve seats | `protocol.IsQuorum` accepts both, and reserve seats are called last | beacon.md describes them as a further backup committee. 15 of 25 seats can include only 2 of the 12 members |
| C3 | A syncing node answers nothing, or answers its peers | It refuses clients and attestations, and casts no vote. Peers get only data that they verify against finalized headers | guarantees.md says "no client". [One case](bug-sync-old-state.md) was a bug, and is fixed |
| C4 | Old disks never give a wrong answer, but validators that all roll back can sign a second chain | They halt if a compute node with a later block answers | [Fixed](bug-known-5.md) for that case. **If none is reachable, a second chain is still possible**, which security.md now states in its fault model |
| C5 | A rejection is final under its key, but not for an account without a role | Engine version 3 stores the key of every outcome | [Fixed](bug-known-2.md) under engine 3 |
| C6 | A key executes once, or again after the key window | Engine version 3 keeps chosen keys for ever | [Fixed](bug-known-9.md) under engine 3 |
| C7 | A refusal needs three hosts, or three operators; missing history all, or most | `client/refusals.go` counts operators, and takes most after asking all | api.md follows the code |
| C8 | The table of refusal codes lacks `RETIRED` | It is 9. `UNSUPPORTED`, 8, was missing too | Both added to api.md |
| C9 | The causes of `FORBIDDEN` and `NO_COMMITTEE` omit scoped reads | `attestation/evaluate.go` and `collector.go` return them | Added to api.md and gateway.md |
| C10 | Clients pass any JSON object, or refuse duplicate members | `client/call.go` refuses them only under a key. `tx` generates no key for such arguments | applications.md names the exception |
| C11 | A cursor has three parts, or four | Four, except `0.0.0` and `1.0.0` | verification.md specifies the fourth |
| C12 | `null` is proved absence, but a scope can hide a row | A hidden row looks absent on purpose | The pages say "absent or hidden". A stream that silently became filtered was [a bug](bug-K7.md) |
| C13 | `/readyz` needs only service, or also the backfill | `compute/readiness.go` needs both | operations.md was corrected with [the fix of readiness](bug-storage-2.md) |
| C14 | A node recovers from damage by itself, or may refuse to start | A compute node now recovers; a validator refuses | [Fixed](bug-K18.md). guarantees.md names only validators |
| C15 | Validators keep the latest proofs for ever, but a synced one lacks them | It now copies them | [Fixed](bug-K1-validator.md) |
| C16 | No vote removes the last hosts, but `--set-hosts NAME=` does | `setHosts` allows an empty list only for a retired runtime. The nodes keep their files, and under protocol 3 [a vote brings them back](bug-K4.md) | guarantees.md names that vote |
| C17 | As many members as primaries must stay up, or any 10 of 25 hosts may fail | Either quorum suffices, with a primary or backup as proposer | operations.md follows the code |
| C18 | The changes of protocol 2 omit reserve seats | They begin with protocol 2 | Added to versions.md |
| C19 | Write logs are kept up to the setting, or up to a sixteenth of the state | `compute/pruning.go` takes the larger | compute-nodes.md follows the code |
| C20 | The disk's sizing omits a sync's copy | A sync or restore builds `state.next` beside the state | Added to operations.md |
| C21 | The limit of 1 MiB is on the signed transaction, or on its body | `protocol/transaction.go` checks the body | limits.md follows the code |
| C22 | The explorer rejects signatures that its verifier accepts | The page used only WebCrypto | [Fixed](bug-K9.md) |
| C23 | "Every command" refuses a draft genesis | `genesis sign` and `finalize` take one. Nodes and clients refuse it, except an unsigned devnet of protocol 1, as verification.md says | The changelog says "nodes and clients" |
