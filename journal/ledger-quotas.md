# Quotas of ledger transactions

## Problem

A block of forged registrations was applied before its signatures were verified, and stopped the chain for minutes.
With valid signatures of one member and an invalid last transaction, it still took seconds, and used none of the
member's changes per epoch. One member's 64 nodes wrote 401 MiB of statements to each validator in 40 s.

## Options

| Option | Remark |
| --- | --- |
| Count transactions | A statement has 150 bytes or 35 KB, and a change's cost grows with the registry |
| Meter the reads of the state | Exact, but every new cache would change verdicts |
| Formulas in bytes and passes over the registry | Chosen |
| One bucket for all kinds | A stolen node key could use up the quota that its removal needs |
| Charge commitments to the proposer | A quorum signs them, and a busy runtime's finality would wait for a quota |

A quota cannot bound an invalid block, which pays nothing. The limit on each block's changes does. A transaction
may overdraw both, since the largest valid proposal costs more than a block's limit.

## Result

`go test ./internal/ledger -run '^$' -bench Changes` rejects one member's costliest block of registrations, with 600
nodes and 40 runtimes. The machine had 8 cores and a load average of 75, so all times are too high.

| | Changes applied | Three runs |
| --- | --- | --- |
| Protocol 1 | 512 | 8.7, 6.0 and 6.2 s |
| Protocol 2 | 6 | 107, 69 and 95 ms |

Verifying first changes no verdict, so it also applies under protocol 1. The limits cannot.

A correctly signed change that fails is paid by nobody. The pool tries one at a time for each operator, and a
proposer stops trying an operator's changes once the failed ones have cost half of a block's limit.

## Genesis files

Only `genesis verify` checked the founders' signatures. The decoder now does, and devnets sign their genesis. An
exemption by a flag would also have applied to drafts. The one for old devnets needs protocol 1 and their exact form of
chain ID, and `genesis assemble` no longer writes protocol 1.

Proving entry points against a block was rejected, because files from the first release have no proof and must keep
working, so a forger would use that form. Listing both addresses of a validator would count it twice in surveys.
A client alternates between the two lists until one answers.
