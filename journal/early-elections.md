# Early elections

## Problem

A runtime from a million imported rows took 31 to 41 s on a default devnet, against a target of 30 s. All but 6 to 13 s was the wait for an
election. With daily epochs, a new runtime, a successor or new admins waited up to 25 hours, unless the members voted twice more on the epoch's duration.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Elect the new runtime from the current beacon output | The proposal's author knows that output, and can try names until its coalition wins |
| A second beacon for the new runtime alone | No other runtime is disturbed, but it needs a second transcript, and committees that begin inside an epoch. New admins need a new committee anyway |
| End the epoch whenever a runtime without a committee has ready hosts | A host that states and withdraws its readiness could draw all committees again and again |
| **The vote stores one request, which the first early end uses up** | Chosen. A vote causes at most one further draw, and two thirds of the members could shorten the epoch before |

The last host to become ready chooses when that draw happens. It learns nothing by waiting, since the output is unknown until after the seal, but it
can cut short an epoch whose committees it dislikes, once for each vote. It can also waste the request by withdrawing before the seal. That gains it
nothing over staying unready.

A first version gave a short epoch a fixed duration from its start. An epoch that was hours old would then have ended a few blocks after its election,
before lazy hosts had caught up for their new seats. The epoch now ends 3 s after the request. That case was not measured.

The check reads the registry and all statements. It runs only while a request exists, in blocks with other transactions than commitments and in every 64th.

## Measurements

From `runtime import` to the first read, for a million claims with random keys. A default devnet and the commands shared three cores of a busy machine.

| Epoch | Before, in [an earlier series](import.md) | After |
| --- | --- | --- |
| 20 s | 40.5, 36.7, 31.4 s | 12.7, 10.8, 12.2 s |
| 24 h | Up to 25 hours, by the rules | 12.9, 12.3, 11.9 s |

## Remaining

1. A production network also needs 100 blocks since the epoch's start and 10 after the election. That was not timed with 100 validators.
2. Every runtime has a handover. Its cost under the reference load is assumed to be that of a regular one.
3. New code still waits for a regular epoch.
