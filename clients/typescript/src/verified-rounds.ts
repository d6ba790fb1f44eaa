import { isEqual } from "./verify/bytes.js";
import { requireValid } from "./verify/chain.js";
import type { VerifiedRound } from "./verify/round.js";

const compareNumbers = (left: bigint, right: bigint) => Number(left > right) - Number(left < right);

/** Holds each runtime's highest round. Validators that all return to old disks can sign a second chain. */
export class VerifiedRounds {
  readonly #byRuntime = new Map<string, VerifiedRound>();

  /** Throws unless one chain can hold both `round` and the highest one. */
  recordRound(round: VerifiedRound): void {
    const { input, block } = round;
    const known = this.#byRuntime.get(input.runtime) ?? round;
    const roundOrder = compareNumbers(input.round, known.input.round);
    const heightOrder = compareNumbers(block.header.height, known.block.header.height);
    const timeOrder = compareNumbers(block.header.timeUnixNs, known.block.header.timeUnixNs);
    requireValid(
      heightOrder === 0
        ? timeOrder === 0 && isEqual(block.header.dataHash, known.block.header.dataHash)
        : roundOrder === heightOrder && timeOrder !== -heightOrder,
      `two proofs belong to different chains: round=${input.round} at height=${block.header.height} contradicts ` +
        `the verified round=${known.input.round} at height=${known.block.header.height}`,
    );
    if (roundOrder >= 0) this.#byRuntime.set(input.runtime, round);
  }
}
