# Protocol versions

## Problem

After a governance halt, two of four validators resumed with another binary. All four committed the next block,
computed two different application hashes, and rejected each other's proposals for ever. Nothing named the rules in
force, and a descriptor named a builtin application but not its version.

## Options

| Option | Result |
| --- | --- |
| Migrate at the first start, and drop the old rules | A killed node executes its last rounds and blocks again. With a binary that only salted outcomes, all six compute nodes halted in 5 of 5 runs |
| New fields, activated once two thirds state support | An old binary ignores fields that it does not know, and executed one idempotency key twice. With 67 of 100 upgraded, one crash stops the chain |
| A marker transaction in the block after a halt | Chosen. An old binary cannot parse it, so it stops before it changes anything |

The marker is alone in its block, so no transaction needs two sets of rules. The ledger sets no upper bound on a
descriptor's versions: the bound would be the binary's, and two releases of one protocol would disagree on a ballot.

## Keeping protocol 1 exact

Protocol 1 refuses unknown fields, and the new schemas know more of them. A check in each decoder would miss the
next field that someone adds. One frozen table gives the highest field number of each message, and reflection
enforces it.

For a differential test, the ledger's tests and the random governance model ran under protocol 1 and recorded each
state, block, verdict and write log. The first release's code gave the same verdict for all 7,664 blocks, and the
same writes and validator updates for the 4,953 valid ones. That ran once; `internal/testing/release` runs always.

## Chains that had already diverged

The first guess was that the right binary would repair them. On four real validators, two with a changed rule:

- If the ledger state on disk is still that of the halt, the block is executed again, and CometBFT refuses to start
  because its stored hash differs. No block has confirmed that hash, so the validator now replaces it.
- A clean shutdown of the first release flushes the state after the block. The state before it then exists nowhere,
  and no block proves the one after it, so checkpoint sync cannot help. The operator copies `data/state` from a
  validator that ran the right rules, and the same replacement applies.

With equal hashes the chain still stalled. The repaired validators' logs held their prevotes for a block that the
replay now rejects. They got all prevotes before the propose timeout, and CometBFT looks for a quorum only when a
further prevote arrives. The pacer now starts the prevote timeout in that case. After a kill it stalled again: the last
prevote was in the signing state but not in the log, and the signer refused the nil prevote that the replay asked
for. A validator now gives its last signed prevote back to consensus when it starts.

## Devnets

`devnet up` writes `resume_height` before it votes for the halt, so that no interruption leaves validators that
refuse to start. It does not know the block rate, so it aims six blocks ahead and doubles that after a refusal.
