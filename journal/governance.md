# Governance

## Problem

Forty organizations change members, validators, runtimes and keys without trusting any one of them,
with operator keys that stay offline. A mistaken vote must not stop the network, since a stopped
network cannot vote again.

## Votes

| Option | Remark |
| --- | --- |
| Collect signatures in a file, and submit one transaction | No state, but members need another channel to learn of a proposal, and someone must collect |
| Separate transactions to propose, vote and execute | Three kinds, and a vote names only a hash, which an offline signer cannot check |
| One ballot that holds the whole proposal | Chosen. The first opens it and the deciding one enacts it |

A proposal's ID is its hash, and enacted ones stay in the state, so no sequence number is needed and
proposals can be open at the same time. A member's own key rotation and the removal of its own compute
node are the same ballot with a threshold of one.

## Refusing what would stop the network

Rules for each action would miss combinations, and would not cover registrations. Every registry
change therefore runs on a fork of the state, and the result is checked: the validator set's size and
spread, more than two thirds of unchanged validators, and each runtime's quorums.

The heaviest case opens and enacts the removal of a member with 14 nodes and 40 runtimes, with 27
ballots in one block. It took 58 ms, and 38 to 48 ms once revoking a seat no longer read every
member's row (8 cores at load 2 to 5). It runs the actions three times and decodes the registry seven
times. Hoisting a map lookup out of the eligibility count gained nothing measurable. Real ballots
arrive in separate blocks, a few times a year, so it was left there.

## Keys

The design had all key changes wait for the next epoch. That is right for validators, whose keys the
running beacon has fixed. It would leave a leaked compute key with a day of access to health data, so
a compute node's key changes at once and its seats are revoked. Moving the seat to the new key was
rejected: votes in flight would turn invalid, and a liar could escape its evidence.

The first version released a key when its registration was replaced. Anyone could then have restored
a removed node by replaying its registration. Keys now stay used for ever, which also removed the
release code.

A node switches keys by restarting inside its process when a verified read shows its staged keys in
force. Neither CometBFT nor the round protocol has to know about rotation.

Pinned node keys made a second problem. Once every genesis validator has rotated its key, the genesis
file reaches nobody, although it still verifies everything. Nodes now save the current validators,
and the genesis file can carry them as entry points outside its hash.

## Halting

Tying a halt to a protocol version would make a release that changes no version unable to resume.
The validator exits at the height, and continues when its operator sets `resume_height`.

## Observed

Four members admitted a fifth, rotated all four kinds of key, removed a member and lost a validator
under 100 tx/s. All 2,486 transactions finalized and the history checked. The longest stall was 1.6 s,
on 8 cores at load 50.
