import type * as pb from "../schema.js";
import { EMPTY, isEqual } from "./bytes.js";
import { VerificationError } from "./chain.js";
import type { ValidatorSet } from "./comet.js";

/** Valid changes end with another set than the one that signed the next known change. Further ones may close the gap. */
export class ChangeGapError extends VerificationError {}

export interface TrustedSet extends ValidatorSet {
  /** The change that leads to this set. The genesis set has none. */
  change?: pb.ValidatorSetChange;
  /** The header hash of that change's block. */
  changeHash?: Uint8Array;
  /** The header of the next known change, after which the set can sign nothing. */
  lastHeader?: pb.BlockHeader;
  /** The hash of lastHeader, if that is the base of a recovery. */
  baseHash?: Uint8Array;
}

/**
 * Sets in ascending order of firstHeight, starting with the genesis set. A history can lack changes without any sign
 * of it: if the sets were A, B, A and C, then A has signed the change to C. So changes are identified by height and
 * never by position, and can be inserted later.
 */
export type SetHistory = readonly TrustedSet[];

export function findSet(history: SetHistory, height: bigint): TrustedSet {
  return (history.findLast((set) => set.firstHeight <= height) ?? history[0]) as TrustedSet;
}

export function getChangeHeight(change: pb.ValidatorSetChange | undefined): bigint {
  return change?.block?.header?.height ?? 0n;
}

/** Returns `history` with the `changes` that it lacks. They ascend by height, and `deriveSet` verifies each. */
export async function mergeChanges(
  history: SetHistory,
  changes: pb.ValidatorSetChange[],
  deriveSet: (signers: TrustedSet, change: pb.ValidatorSetChange) => Promise<TrustedSet>,
): Promise<SetHistory> {
  const merged = history.slice(0, 1);
  const later = history.slice(1);
  for (const change of changes) {
    while (later[0] && later[0].firstHeight <= getChangeHeight(change)) appendSet(merged, later.shift() as TrustedSet);
    const [known] = later;
    // Without the bound, retired keys could insert a set that signs blocks with a current time.
    const signers = retireSet(merged.at(-1) as TrustedSet, known);
    const derived = await deriveSet(signers, change);
    if (known?.firstHeight !== derived.firstHeight) appendSet(merged, derived);
    else if (isEqual(known.hash, derived.hash)) appendSet(merged, later.shift() as TrustedSet);
    else if (supersedes(derived, known)) {
      later.shift();
      appendSet(merged, derived);
    } else throw new VerificationError(describeConflict(derived, known));
  }
  for (const set of later) appendSet(merged, set, ChangeGapError);
  return merged;
}

function appendSet(history: TrustedSet[], set: TrustedSet, ConflictError = VerificationError): void {
  const last = history.pop() as TrustedSet;
  const lastHeader = set.change?.block?.header as pb.BlockHeader;
  if (!isEqual(last.hash, lastHeader.validatorsHash)) throw new ConflictError(describeConflict(last, set));
  history.push(retireSet(last, set), set);
}

function retireSet(set: TrustedSet, successor: TrustedSet | undefined): TrustedSet {
  const baseHash = isRecovery(successor?.change) ? successor?.changeHash : undefined;
  return { ...set, lastHeader: successor?.change?.block?.header, baseHash };
}

export function isRecovery(change: pb.ValidatorSetChange | undefined): boolean {
  return Boolean(change?.block?.recovery);
}

/** Whether `set` is recovered from the very block that named `known` as the next set. */
function supersedes(set: TrustedSet, known: TrustedSet): boolean {
  return (
    isRecovery(set.change) && !isRecovery(known.change) && isEqual(set.changeHash ?? EMPTY, known.changeHash ?? EMPTY)
  );
}

function describeConflict(set: TrustedSet, trusted: TrustedSet): string {
  const [height, trustedHeight] = [set, trusted].map(({ firstHeight }) => firstHeight - 1n);
  return `the validator-set change at height=${height} conflicts with the trusted change at height=${trustedHeight}`;
}
