# Independent check: bad input

The check was made without having written the code. It read the handlers of every listener, and sent
input to a devnet on one loaded machine. The limits on single fields were enforced. What was missing
was any bound on sums: of streams, of connections, and of what a message decodes to.

## Faults found and fixed

| Fault | Fix | Test |
| --- | --- | --- |
| One transaction with 2 MiB in an unknown field of `Signed` made every proposer's batch too large, and the runtime stayed at its round. The pool counted only the body, and encoding kept the field | Every gRPC message and batch is decoded without unknown fields | `TestOversizedClientMessageNeverReachesABatch` |
| Joining two connections to a consensus port crashed the validator, with no key. It shook hands with itself, and CometBFT used a nil address book | An empty address book | `TestValidatorSurvivesConnectionToItself` |
| Anonymous callers could take any amount of memory | See below | `TestFloodFromAnonymousCallersStaysUnderMemoryCap` |
| Sixteen idle connections could hold all 4,096 sessions of a node, and lock every client out | The memory budget replaces that limit | `TestIdleSessionsLockNoClientOut` |
| Clients could send the peers' 12 MiB, and a waiting query kept keys of that size | The codec checks 4 MiB; queries are validated before they wait | The first test, for the size |
| The relay had no bound on running requests or decoded elements | It has the gateway's budget and the nodes' element limit | `TestSlowBodiesAreEvictedAndLockNoCallerOutOfTheRelay`, `TestRelayErrorsAreTyped` |
| Gateway and relay waited for ever for a client to read. The debug listener had no limit on bodies, responses or connections | Deadlines and limits of `net/http` | None |

`TestNodesSurviveAbsentAndExtremeFieldsInEveryMethod` sends 300 generated messages to each method of
both roles, anonymously and with a registered key. It found no panic. Its messages have no valid
signatures apart from read credentials.

## Memory

Peak resident MiB of the receiving node. It finalized a transaction after each flood.

| Input | Before | After |
| --- | --- | --- |
| 768 incomplete messages of 3 MiB | 2,419 | 315–326 |
| 4,096 incomplete messages of 500 KiB, to a validator | 2,149 | 347–368 |
| 32 messages of a million empty requests | 2,780 | 98–112 |
| 256 messages of 131,072 empty requests | 2,386 | 437–540 |
| 128 sessions that never read 65,536 refusals | 2,948 | 642–847 |
| 30 MiB in frames of one byte | | 219 |
| 360 MiB in frames of 1,025 bytes | | 1,093–1,145 |
| 8,000 connections with a session each | | 501–517 |
| 102,400 empty streams | | 291–311 |
| 15,360 unread ledger reads | | 218–540 |
| 2,000 incomplete handshakes at the consensus port | | 589–767 |
| 2,000 incomplete bodies at the debug listener | | 76–78 |

Smaller windows or fewer streams do not help: gRPC raises a stream's window to the length that a message
announces, and has no hook before the message is complete. So `internal/transport` counts DATA frames
below gRPC, and subtracts what its stats handler sees decoded. At the limit it closes the worst
connection, since refusing new ones would let one caller lock out the rest.

Two first attempts failed. With an element limit alone, 256 streams each held a half-decoded message,
and the fourth row stayed at 2,003 MiB; now eight large messages are decoded at a time. With only
payload charged, frames of one byte reached 1,304 MiB; now each frame costs 48 bytes.

The cost on the hot path is unknown. At a load average of 130, streaming a 300-byte message took 9.1,
14.2 and 10.9 µs without the accounting and 9.8, 13.8 and 5.2 µs with it, which is noise.

## What remains

- Resident memory reaches about four times the budget.
- gRPC reports a refusal by the codec with the code `Internal`. The text names the limit.

Callers also had no rate limit, and slow ones could fill three listeners. [admission.md](admission.md) has the fix.
