import { RefusalError } from "./errors.js";
import { RelayError } from "./relay.js";

const REFUSING_OPERATORS_TO_ACCEPT = 3;

export type Refusal = RefusalError | RelayError;

/** Reports whether the same node would give the same answer again. */
export function isLastingRefusal(error: unknown): error is Refusal {
  return (error instanceof RefusalError || error instanceof RelayError) && (!error.retryable || lacksHistory(error));
}

/** Hosts keep different spans of history, so another one may have what this one lacks. */
export function lacksHistory(refusal: Refusal): boolean {
  return refusal instanceof RefusalError && (refusal.code === "not_found" || refusal.code === "pruned");
}

/** An honest node gives these codes for a valid request that is newer than its binary or its engine version. */
function dependsOnVersion(refusal: Refusal): boolean {
  return refusal instanceof RefusalError && ["malformed", "invalid_signature", "unsupported"].includes(refusal.code);
}

/** Counts the refusals of one request by code and by operator, so that further nodes give an operator no weight. */
export class RefusalTally {
  readonly #groups = new Map<string | number, { refusal: Refusal; operators: Set<string> }>();
  /** Holds only each operator's lowest hint, since a false one costs a request. */
  readonly #nextRounds = new Map<string, number>();

  addRefusal(operator: string, refusal: Refusal): void {
    const code = refusal instanceof RefusalError ? refusal.code : refusal.status;
    const group = this.#groups.get(code) ?? { refusal, operators: new Set() };
    group.operators.add(operator);
    this.#groups.set(code, group);
    for (const hint of refusal instanceof RefusalError ? refusal.nextRounds : [])
      this.#nextRounds.set(operator, Math.min(hint, this.#nextRounds.get(operator) ?? hint));
  }

  /** Returns a refusal that ends the request although some nodes have not been asked. */
  findEarlyRefusal(): Refusal | undefined {
    return [...this.#groups.values()].find(
      ({ refusal, operators }) =>
        operators.size >= REFUSING_OPERATORS_TO_ACCEPT && !lacksHistory(refusal) && !dependsOnVersion(refusal),
    )?.refusal;
  }

  /** Returns a refusal that ends the request once all nodes have been asked. */
  findMajorityRefusal(operatorCount: number): Refusal | undefined {
    const isMajority = (operators: Set<string>) => operators.size > operatorCount / 2;
    const groups = [...this.#groups.values()];
    const majority = groups.find(({ operators }) => isMajority(operators));
    if (majority?.refusal instanceof RefusalError)
      majority.refusal.nextRounds = [...new Set(this.#nextRounds.values())].sort((left, right) => left - right);
    if (majority) return majority.refusal;
    const withoutHistory = groups.flatMap(({ refusal, operators }) => (lacksHistory(refusal) ? [...operators] : []));
    return isMajority(new Set(withoutHistory)) ? this.#groups.get("not_found")?.refusal : undefined;
  }
}
