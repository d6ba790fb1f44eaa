# Salts: public hashes that confirm no guess

## Problem

With only the genesis file, a stranger asked for a proof that its own expired transaction had not
executed. The proof's neighbors were a role row and another transaction's ID. A round with one
transaction has that outcome's hash as its public `outcomes_root`, so under a million hashes gave the
subject of a cohort. The write log's hash and the hashes of pruned subtrees allowed the same test.

## Options

| Option | Verdict |
| --- | --- |
| Rely on the transaction ID, which has a random nonce | That was the design. Proofs of non-execution list the IDs |
| Give those proofs only to accounts with a role | Every role could still guess, and an account without one could never learn that its call is dead |
| A salt that the signer chooses | Covers neither the write log nor the state, and a careless client loses it |
| Derive salts from the parent header | Headers are public |
| The proposer's entropy alone | One proposer with a broken generator exposes its rounds |
| The proposer's entropy, chained through a secret row | Chosen. One unpredictable batch protects all later rounds |

The trie splits on the bits of the first byte: `a`, `b` and `k` lie under one branch, `r` and `s` under
another, and `x` beside them. So two secret rows cover both hashes that a proof names outside `x`.
Idempotency keys got the byte `k` for that reason. Both rows change in every round, or a stranger could
see that no role had changed.

## What it costs

Two writes and three reads in each round, and for each outcome one hash and 18 bytes. The salts are derived
on the partitions' threads. The engine's own rows are merged into the write log afterwards: as part of the
prelude, which every partition applies, they would be a write conflict and make every round serial.

The sentinels are written when the lower one is missing, and not when the secret is, because an initial
state may bring a secret row of its own.

## What remains

A stranger still learns transaction IDs and expiries, and so roughly when calls were signed. The public
outcome counts show about as much. Rounds of version 1 cannot be salted afterwards.
