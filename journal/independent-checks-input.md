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

## Second pass

It covered the changes from commit 217375c to b4fbdd6. A devnet, a gateway and a relay ran on one shared machine, each
process under `ulimit -d` of 2 GiB. Every fault of memory was again a bound that held for one stream or connection only.
Figures are peak resident MiB of single runs.

| Input | Before | After | Fix | Test |
| --- | --- | --- | --- | --- |
| 512 sessions of an account with a role, each with five messages of 4 MB | Out of memory | 1,207–1,524, for four transaction sizes | A message was released from the budget once decoded, and then waited for the new admission slots. Every gRPC message now stays charged until it is handled | `TestTransactionsAreChargedWhileTheyWaitForAnAdmissionSlot`, `TestMessageIsChargedUntilItsHandlerReceivesTheNext` |
| 3,000 HTTP/2 connections with one frame of 1 MiB, to a relay or without a token to a gateway | Out of memory | 65 (relay) | HTTP/2 was undocumented and unused, so it is no longer served | `TestServerRefusesHTTP2` |
| 1,000 HTTP/2 connections with 250 unread answers each | 1,668 | 64 | The same | The same |
| 9,000 incomplete headers of about 5,000 empty fields | Out of memory | 844; 1,017 for an uncapped explorer | Each byte read between two requests is charged 24-fold until a handler starts, and a header has at most 128 fields | `TestHeaderIsChargedUntilItsHandlerStarts`, `TestHeaderWithTooManyFieldsIsRefused` |
| A host that forwards transactions on many streams; found by reading | 12 MiB a stream | 12 MiB a peer and runtime | One budget for each peer | `TestFurtherStreamsOfAPeerNeitherQueueNorWait` |
| 4,097 requests in one message, through the relay's route | Status 429, retryable | Status 400 | `InvalidArgument` | `TestMessageWithTooManyRequestsIsNotRetryable` |

Counting a header's lines instead of its bytes was considered. It misses `Trailer`, one line of which declares thousands
of fields. The accounting sits above TLS, where it sees pipelined requests, so failed handshakes are no longer logged.
After the first two fixes, one run of `bench/interfaces` took 5.5 s for 100,000 transactions through the Go client and
10.8 s through the gateway, against the documented 5.2 to 5.3 s and 9.5 to 10.7 s.

These held, and the network finalized a transaction after each flood:

| Input | Result |
| --- | --- |
| Transactions, methods, keys, messages, bodies, headers, lifetimes and row limits past their bounds | Refused within 17 ms |
| Anonymous ledger reads of 400 kB | Refused from call 2,925 on |
| 12,000 TLS connections to a validator, and to a compute node | 465 and 487 |
| 15,000 silent connections to a consensus port, a compute node and a relay | 102, 235 and 138 |
| 3,000 incomplete consensus handshakes of 1 MB | 648 |
| 5,000 incomplete headers at the debug listener | 171 |
| 1,000 incomplete bodies of 4 MiB, to a relay and with the token to a gateway | 1,877 and 2,138 under a cap of 4 GiB. Under 2 GiB they survive only with `GOMEMLIMIT=1500MiB`, at 1,567 and 1,371 |

A Byzantine validator's batches waited for its rate in decoded form, but were charged by their encoded size. Refusing a
second waiting stream was tried and dropped, since `TestStreamsOfOneValidatorShareItsWorkRate` requires a delay. They are now
charged for each message (`TestThrottledBatchesAreChargedForTheirDecodedSize`). An oversized module's refusal now names the limit.

What remains:

- Transactions that are refused before their signature check, such as expired ones, count toward no rate. A node refused
  204,800 of them in 1.3 s.
- An eviction scans all connections of its source. One second after 15,000 connections, a relay answered in 4 ms in one
  run and 975 ms in another.
- A ledger read accepts bounds longer than a key.
