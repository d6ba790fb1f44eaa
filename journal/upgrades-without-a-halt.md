# Upgrades without a halt

## Problem

A new protocol version needed a halt, after which 67 of 100 validators had to be restarted with a new setting before any block came.

## Options

| Option | Verdict |
| --- | --- |
| Begin a version once two thirds signal it | One crash would then stop the chain, and three large members could change the rules without a vote |
| A vote alone, for a fixed height | The chain stops if members are late |
| **A vote, and signals from five sixths of both validator sets at an activation** | Chosen. Of 100 validators, 17 more may fail while the others upgrade |

Protocol 3 cannot gain an action without changing its verdicts, but it accepts any versions in a statement. Its halt therefore serves
as the vote. Whether a validator stops there, and which marker it proposes, were never verdicts.

## Decisions

- A validator repeats its signal in each epoch only while its binary is ahead. The design had every validator do so always, which
  adds 100 statements to each epoch's first blocks, when all runtimes hand over.
- A signal replaces the node's nonce in the ledger. So none is sent while the signer lacks its state, or while a new consensus key awaits
  its power, whose directory may not have seen its nonce yet.
- If the halt height is an activation, the outgoing validators sign the marker. Their names come from the previous beacon's setup.
- `status` reads the versions with a call of its own, because the gateway calls `GetStatus` too, and needs no node's statement.

## Tests

No release has protocol 5, so `TestUpgradeToTheNextProtocolNeedsNoHalt` builds the source with a higher constant, through an overlay of
the Go tool. It and `TestUpgradeFromProtocol3NeedsNoHalt` run seven validators under load and check the history. One validator stays behind, exits
with the cause, and catches up without a setting.

## Remaining

The delay, an empty validator after the switch and the page's commands were [checked later](checking-recovery-and-upgrades.md).

1. The delay of blocks at the switch is not measured, and no run had 100 validators.
2. No test has false signals, a power loss at the switch, or a checkpoint sync across it.
3. No version has a migration yet. One would run in the block at `protocol_start_height`.
4. `devnet up` still stops and restarts its nodes for an upgrade, and always uses a halt height.
5. The explorer shows neither versions nor signals, and no metric does.
6. No test runs the commands of `docs/versions.md` from that page. The tests enact their proposals with the home's keys.
