import type * as pb from "../schema.js";
import { encodeHex, HASH_BYTES, isEqual } from "./bytes.js";
import { Chain, type Primitives, requireValid, VerificationError } from "./chain.js";
import { Clock } from "./clock.js";
import { buildValidatorSet, encodePrecommit, hashHeader, type ValidatorSet } from "./comet.js";
import { verifyCertificate } from "./recovery.js";
import { findSet, getChangeHeight, isRecovery, mergeChanges, type SetHistory, type TrustedSet } from "./set-history.js";

const GENESIS_FORMAT_VERSION = 1;
const MAX_CACHED_BLOCKS = 256;

/** A block names a validator set that further validator-set changes may establish. */
export class UnknownValidatorsError extends VerificationError {
  constructor(
    height: bigint,
    /** The lowest height at which the missing change can be. */
    readonly minChangeHeight: bigint,
  ) {
    super(`validators_hash at height=${height} is not that of the set trusted from height=${minChangeHeight}`);
  }
}

export interface VerifiedBlock {
  header: pb.BlockHeader;
  timeUnixMs: number;
  /** The copy whose precommits were verified. */
  signed: pb.SignedBlock;
}

/** Verifies blocks from a genesis and the validator-set changes since. Calls may overlap. */
export class LightClient {
  /** Has observed every verified block. */
  readonly clock = new Clock();
  #history: SetHistory;
  /** The highest verified block, which no recovery may discard. */
  #highest?: { header: pb.BlockHeader; hash: Uint8Array };
  readonly #blocks = new Map<string, VerifiedBlock>();

  private constructor(
    readonly chain: Chain,
    firstSet: ValidatorSet,
  ) {
    this.#history = [firstSet];
  }

  /** Trusts the first validator set of `genesis`, and its trusted_changes. */
  static async create(primitives: Primitives, genesis: pb.Genesis): Promise<LightClient> {
    requireValid(
      genesis.formatVersion === GENESIS_FORMAT_VERSION,
      `the genesis has format_version=${genesis.formatVersion}, expected ${GENESIS_FORMAT_VERSION}`,
    );
    const chain = new Chain(genesis.chainId, primitives);
    const keys = genesis.nodes.flatMap(
      ({ body }) => primitives.decodeMessage("NodeRegistration", body).validator?.consensusKey ?? [],
    );
    const lightClient = new LightClient(chain, await buildValidatorSet(chain, keys, 1n));
    await lightClient.addChanges(genesis.trustedChanges);
    return lightClient;
  }

  get changeCount(): number {
    return this.#history.length - 1;
  }

  /** Increases whenever a change is added. A recovery counts twice, because it can supersede another change. */
  get revision(): number {
    return computeRevision(this.#history);
  }

  /** Returns the known changes that lead to the set of `height`. */
  listChangesBelow(height: bigint): pb.ValidatorSetChange[] {
    return this.#history.flatMap(({ firstHeight, change }) => (change && firstHeight <= height ? change : []));
  }

  /** `summary` is proved against the block at `height`. */
  hasCountedChanges(height: bigint, summary: pb.LedgerSummary): boolean {
    const isCounted = (change: pb.ValidatorSetChange) => getChangeHeight(change) > summary.validatorSetCountStartHeight;
    return this.listChangesBelow(height + 1n).filter(isCounted).length >= summary.validatorSetChangeCount;
  }

  /** `changes` ascend by height, and known ones have no effect. After an error, none is added. */
  async addChanges(changes: pb.ValidatorSetChange[]): Promise<void> {
    for (;;) {
      const history = this.#history;
      const merged = await mergeChanges(history, changes, (signers, change) => this.#deriveSet(signers, change));
      // Another call may have added changes meanwhile.
      if (computeRevision(history) === this.revision) {
        if (changes.some(isRecovery)) this.#checkHighestIsKept(merged);
        this.#history = merged;
        return;
      }
    }
  }

  #checkHighestIsKept(history: SetHistory): void {
    if (!this.#highest) return;
    const { header, hash } = this.#highest;
    try {
      checkSigners(findSet(history, header.height), header, hash);
    } catch (cause) {
      throw new VerificationError(`a recovery discards the verified block at height=${header.height}`, { cause });
    }
  }

  async verifyBlock(signed: pb.SignedBlock | undefined): Promise<VerifiedBlock> {
    const header = signed?.header;
    requireValid(signed && header, "the proof has no block header");
    const set = findSet(this.#history, header.height);
    const headerHash = await hashHeader(this.chain, header);
    checkSigners(set, header, headerHash);

    const cacheKey = encodeHex(headerHash);
    const cached = this.#blocks.get(cacheKey);
    if (cached) return cached;
    await this.#verifyPrecommits(signed, header, headerHash, set);
    if (header.height > (this.#highest?.header.height ?? 0n)) this.#highest = { header, hash: headerHash };

    const block = { header, timeUnixMs: Number(header.timeUnixNs / 1_000_000n), signed };
    this.clock.observeBlock(block.timeUnixMs);
    this.#blocks.set(cacheKey, block);
    if (this.#blocks.size > MAX_CACHED_BLOCKS) this.#blocks.delete(this.#blocks.keys().next().value as string);
    return block;
  }

  async #deriveSet(signers: TrustedSet, change: pb.ValidatorSetChange): Promise<TrustedSet> {
    const header = change.block?.header;
    requireValid(change.block && header, "a validator-set change has no block header");
    const changeHash = await hashHeader(this.chain, header);
    checkSigners(signers, header, changeHash);
    await this.#verifyPrecommits(change.block, header, changeHash, signers);
    const set = await buildValidatorSet(this.chain, change.consensusKeys, header.height + 1n);
    const subject = `validator-set change at height=${header.height}`;
    requireValid(
      isEqual(set.hash, (change.block.recovery ?? header).nextValidatorsHash),
      `${subject}: consensus_keys do not match next_validators_hash`,
    );
    requireValid(!isEqual(set.hash, signers.hash), `${subject}: next_validators_hash is unchanged`);
    return { ...set, change, changeHash };
  }

  async #verifyPrecommits(
    block: pb.SignedBlock,
    header: pb.BlockHeader,
    headerHash: Uint8Array,
    set: ValidatorSet,
  ): Promise<void> {
    if (block.recovery) await verifyCertificate(this.chain, header, headerHash, block.recovery);
    const { height } = header;
    const { precommits, partsHash } = block;
    const quorum = Math.floor((2 * set.keys.length) / 3) + 1;
    requireValid(partsHash.length === HASH_BYTES, `parts_hash has ${partsHash.length} bytes, expected ${HASH_BYTES}`);
    requireValid(precommits.length >= quorum, `precommit_count=${precommits.length} is below quorum=${quorum}`);
    const signers = precommits.map((precommit, position) => {
      const index = precommit.validatorIndex;
      const key = set.keys[index];
      requireValid(
        key && index > (precommits[position - 1]?.validatorIndex ?? -1),
        `validator_index=${index} is out of order or out of range`,
      );
      return { key, precommit };
    });
    await Promise.all(
      signers.map(async ({ key, precommit }) => {
        const message = encodePrecommit(this.chain, block, height, headerHash, precommit);
        requireValid(
          await this.chain.primitives.isSignatureValid(key, message, precommit.signature),
          `invalid signature of validator_index=${precommit.validatorIndex} at height=${height}`,
        );
      }),
    );
  }
}

function computeRevision(history: SetHistory): number {
  return history.length + history.filter(({ change }) => isRecovery(change)).length;
}

/** Requires that `set` is responsible for `header`. */
function checkSigners(set: TrustedSet, header: pb.BlockHeader, headerHash: Uint8Array): void {
  const { firstHeight, hash, lastHeader, baseHash } = set;
  requireValid(header.height >= firstHeight, `height=${header.height} is below its set's first_height=${firstHeight}`);
  if (!isEqual(header.validatorsHash, hash)) throw new UnknownValidatorsError(header.height, firstHeight);
  // Otherwise leaked keys could sign a block with an old height and a current time.
  requireValid(
    !lastHeader || (header.height <= lastHeader.height && header.timeUnixNs <= lastHeader.timeUnixNs),
    `height=${header.height} is signed by validators that retired at height=${lastHeader?.height}`,
  );
  requireValid(
    !baseHash || header.height !== lastHeader?.height || isEqual(headerHash, baseHash),
    `the block at height=${header.height} is not the base of the recovery at that height`,
  );
}
