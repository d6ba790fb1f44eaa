import type * as pb from "../schema.js";
import { encodeHex, HASH_BYTES, isEqual } from "./bytes.js";
import { Chain, type Primitives, requireValid, VerificationError } from "./chain.js";
import { Clock } from "./clock.js";
import { buildValidatorSet, encodePrecommit, hashHeader, type ValidatorSet } from "./comet.js";

const GENESIS_FORMAT_VERSION = 1;
const MAX_CACHED_BLOCKS = 256;

/** A block names a validator set that further validator-set changes may establish. */
export class UnknownValidatorsError extends VerificationError {}

export interface VerifiedBlock {
  header: pb.BlockHeader;
  timeUnixMs: number;
  /** The copy whose precommits were verified. */
  signed: pb.SignedBlock;
  /** The changes that lead from the genesis to the set that signed the block. */
  changes: pb.ValidatorSetChange[];
}

/** Verifies blocks from a genesis and the validator-set changes since. Calls may overlap. */
export class LightClient {
  /** Has observed every verified block. */
  readonly clock = new Clock();
  readonly #sets: ValidatorSet[];
  /** Element i ends set i, here and in trustedChanges. */
  readonly #changes: pb.ValidatorSetChange[] = [];
  readonly #trustedChanges: pb.ValidatorSetChange[];
  readonly #blocks = new Map<string, VerifiedBlock>();

  private constructor(
    readonly chain: Chain,
    firstSet: ValidatorSet,
    trustedChanges: pb.ValidatorSetChange[],
  ) {
    this.#sets = [firstSet];
    this.#trustedChanges = trustedChanges;
  }

  /** Starts from the first validator set and applies `changes`. */
  static async create(
    primitives: Primitives,
    genesis: pb.Genesis,
    changes: pb.ValidatorSetChange[],
  ): Promise<LightClient> {
    requireValid(
      genesis.formatVersion === GENESIS_FORMAT_VERSION,
      `the genesis has format_version=${genesis.formatVersion}, expected ${GENESIS_FORMAT_VERSION}`,
    );
    const chain = new Chain(genesis.chainId, primitives);
    const keys = genesis.nodes.flatMap(
      ({ body }) => primitives.decodeMessage("NodeRegistration", body).validator?.consensusKey ?? [],
    );
    const lightClient = new LightClient(chain, await buildValidatorSet(chain, keys, 1n), genesis.trustedChanges);
    for (const change of changes) await lightClient.applyChange(change);
    return lightClient;
  }

  get newestSet(): ValidatorSet {
    return this.#sets.at(-1) as ValidatorSet;
  }

  async applyChange(change: pb.ValidatorSetChange): Promise<void> {
    const set = this.newestSet;
    const trusted = this.#trustedChanges[this.#changes.length]?.block?.header;
    const header = change.block?.header;
    requireValid(change.block && header, "a validator-set change has no block header");
    const subject = `validator-set change at height=${header.height}`;
    requireValid(matchesSet(header, set), `${subject}: validators_hash is not that of the current set`);
    const headerHash = await hashHeader(this.chain, header);
    requireValid(
      !trusted || isEqual(headerHash, await hashHeader(this.chain, trusted)),
      `${subject} differs from trusted_changes`,
    );
    await this.#verifyPrecommits(change.block, header.height, headerHash, set);
    const next = await buildValidatorSet(this.chain, change.consensusKeys, header.height + 1n);
    requireValid(
      isEqual(next.hash, header.nextValidatorsHash),
      `${subject}: consensus_keys do not match next_validators_hash`,
    );
    requireValid(!isEqual(next.hash, set.hash), `${subject}: next_validators_hash is unchanged`);
    requireValid(set === this.newestSet, `${subject}: another change was applied concurrently`);
    this.#sets.push(next);
    this.#changes.push(change);
  }

  async verifyBlock(signed: pb.SignedBlock | undefined): Promise<VerifiedBlock> {
    const header = signed?.header;
    requireValid(signed && header, "the proof has no block header");
    const setIndex = this.#sets.findLastIndex((set) => set.firstHeight <= header.height);
    const set = this.#sets[setIndex];
    if (!set || !matchesSet(header, set)) {
      throw new UnknownValidatorsError(
        `validators_hash=${encodeHex(header.validatorsHash.subarray(0, HASH_BYTES))} is unknown at height=${header.height}`,
      );
    }
    // Otherwise leaked keys could sign a block with an old height and a current time.
    const last = (this.#changes[setIndex] ?? this.#trustedChanges[setIndex])?.block?.header;
    requireValid(
      !last || (header.height <= last.height && header.timeUnixNs <= last.timeUnixNs),
      `height=${header.height} is signed by validators that retired at height=${last?.height}`,
    );

    const headerHash = await hashHeader(this.chain, header);
    const cacheKey = encodeHex(headerHash);
    const cached = this.#blocks.get(cacheKey);
    if (cached) return cached;
    await this.#verifyPrecommits(signed, header.height, headerHash, set);

    const timeUnixMs = Number(header.timeUnixNs / 1_000_000n);
    this.clock.observeBlock(timeUnixMs);
    const block = { header, timeUnixMs, signed, changes: this.#changes.slice(0, setIndex) };
    this.#blocks.set(cacheKey, block);
    if (this.#blocks.size > MAX_CACHED_BLOCKS) this.#blocks.delete(this.#blocks.keys().next().value as string);
    return block;
  }

  async #verifyPrecommits(
    block: pb.SignedBlock,
    height: bigint,
    headerHash: Uint8Array,
    set: ValidatorSet,
  ): Promise<void> {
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

function matchesSet(header: pb.BlockHeader, set: ValidatorSet): boolean {
  return header.height >= set.firstHeight && isEqual(header.validatorsHash, set.hash);
}
