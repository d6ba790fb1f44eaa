# Proofs for outsiders

## Problem

A trial of 6afa18a as a user found that the receipt of `adjudicate` with `approved: 42000` proved `"status":"approved"`, but neither the method nor the amount.
A read left no proof. A grant's receipt proved only `{"changed":true}`, and nobody could list the holders of a role.

## A value

| Option | What the file reveals besides the row | Scoped accounts | Cost |
| --- | --- | --- | --- |
| Save the range proof | Up to two neighboring keys with their value hashes, and sibling hashes | No | None |
| The same with the neighbors pruned | A sibling that is one leaf is `H(H(value), key)`: guess the party, then count up the balance. Absence needs the neighbors | No | None |
| Salt every row | Still the neighboring keys of an absence | Only for present rows | Bytes and a hash for each write, and a migration of every state |
| Save the attested answer with the committee's row | The seats | Yes | A second verifier. It rests on node keys, which can be retired or stolen later, and "absent" can mean "hidden" |
| **Read in a transaction, and save its receipt** | The reader's account | Yes | One transaction for each proof |

The last one needs no new proof format, and outcomes are already salted. Only it was built; the others were rejected by reasoning, without measurements.
It cannot prove the past, or anything in a stopped runtime. Other transactions pay one comparison of their method's name.

`BenchmarkTrace/claims` with 400 rounds of 250, five times in alternation on three cores of a shared machine, shows no cost. In µs of CPU time per transaction:

| | Before | After |
| --- | --- | --- |
| Builtin | 11.3, 12.9, 11.6, 11.1, 10.8 | 10.9, 12.1, 11.4, 11.1, 11.1 |
| The WebAssembly guest | 34.6, 35.9, 35.1, 33.5, 32.1 | 36.2, 34.7, 34.0, 32.4, 29.7 |

Two first attempts were wrong:

- The row was the method's JSON result. A module under engines 1 to 3 may define `maren.get` and answer anything, and a receipt does not name its engine.
  The row is now a field of the outcome that only the engine writes, so the file needs no call either.
- Only auditors could call it. The engine now applies the same scopes as an attested read, which makes package `scopes` part of engine 4's rules. An attested read
  shows a hidden row as absent; a proof must not, so both are `forbidden`. That check costs the fuel of the largest value, since the outcome's `cost` would reveal a size.

## A call

The transaction's ID is the hash of its body, so the receipt only gains that body. Hosts keep no calls, and the gateway drops one with its outcome. Keeping them for
replays would add a copy of patient data to erase, so only the signing attempt can include a call.

## Roles

Role events were first ordinary events of the outcome. Four released tests of the Go client failed, because they decode each event of `claims` as the application's.
The released docs promise that role methods emit none, so users' consumers would have failed in the same way. The event is now a field of its own, which receipts show
and a separate stream delivers. Those tests pass unchanged, and attested streams cannot leak a grant.

The list of roles is one range proof from the row `q` to the end of `r`. It includes `q` because a replacement of the admins voids their rows without deleting them.
