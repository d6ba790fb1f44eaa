import { RefusalError, UnavailableError } from "./errors.js";
import { RelayError } from "./relay.js";

const MIN_HEDGE_DELAY_MS = 500;
const MAX_HEDGE_DELAY_MS = 5_000;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 2_000;
const DEMOTION_MS = 10_000;
const REFUSALS_TO_ACCEPT = 3;
const LATENCY_WEIGHT = 0.1;

export interface Routing {
  /** The nodes to ask first, in this order, even if they are demoted. */
  firstNodes?: string[];
  /** The node to ask only after all others. */
  lastNode?: string;
  /** How long a healthy node may hold the request before it answers. */
  waitMs?: number;
}

/** Finds a verified answer among a group of nodes, any of which may be down, slow or lying. */
export class Router {
  #nodes: string[] = [];
  /** The node to ask first unless it is demoted. It is an unverified hint. */
  preferredNode = "";
  #demotedUntil = new Map<string, number>();
  #latencyMs = 0;

  setNodes(nodes: string[]): void {
    // A random rotation spreads clients over the nodes.
    const offset = Math.floor(Math.random() * nodes.length);
    this.#nodes = [...nodes.slice(offset), ...nodes.slice(0, offset)];
    this.#demotedUntil = new Map([...this.#demotedUntil].filter(([node]) => nodes.includes(node)));
  }

  /**
   * Returns the first result of `askNode`, which must throw unless its answer is verified. Another node is
   * asked after a failure, or in parallel once an answer is overdue.
   */
  findAnswer<Answer>(
    signal: AbortSignal,
    askNode: (node: string, isRetry: boolean) => Promise<Answer>,
    { firstNodes, lastNode, waitMs = 0 }: Routing = {},
  ): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const attemptCounts = new Map<string, number>();
      /** The nodes that have not answered yet, in the order in which they were asked. */
      const pending = new Set<string>();
      const refusers = new Set<string>();
      const nodesWithoutData = new Set<string>();
      let [failureCount, isSettled] = [0, false];
      let lastFailure: unknown;
      let lastRefusal: unknown;
      let timer: ReturnType<typeof setTimeout> | undefined;

      const settle = <Value>(callback: (value: Value) => void, value: Value) => {
        isSettled = true;
        clearTimeout(timer);
        signal.removeEventListener("abort", handleAbort);
        callback(value);
      };
      const handleAbort = () => settle(reject, new UnavailableError(lastFailure ?? signal.reason));
      const scheduleAttempt = (delayMs: number) => {
        clearTimeout(timer);
        timer = setTimeout(startAttempt, delayMs);
      };
      const handleFailure = (node: string, error: unknown) => {
        lastFailure = error;
        if (error instanceof RefusalError && ["pruned", "not_found"].includes(error.code)) {
          // Retention differs between nodes, so only the refusal of all of them ends the search.
          if (nodesWithoutData.add(node).size >= this.#nodes.length) return settle(reject, error);
        } else if ((error instanceof RefusalError || error instanceof RelayError) && !error.retryable) {
          refusers.add(node);
          lastRefusal = error;
        } else {
          this.#demoteNode(node);
        }
        const isMajority = attemptCounts.size >= this.#nodes.length && refusers.size > this.#nodes.length / 2;
        if (refusers.size >= REFUSALS_TO_ACCEPT || isMajority) return settle(reject, lastRefusal);
        scheduleAttempt(Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** failureCount++) * (0.5 + Math.random()));
      };
      const startAttempt = async () => {
        scheduleAttempt(
          waitMs + Math.min(MAX_HEDGE_DELAY_MS, Math.max(MIN_HEDGE_DELAY_MS, 2 * this.#latencyMs) * 2 ** pending.size),
        );
        const node = firstNodes?.[attemptCounts.size] ?? this.#selectNode(pending, attemptCounts, lastNode);
        if (node === undefined) return;
        const [isRetry, startTime] = [attemptCounts.size > 0, performance.now()];
        attemptCounts.set(node, (attemptCounts.get(node) ?? 0) + 1);
        pending.add(node);
        try {
          const answer = await askNode(node, isRetry);
          if (isSettled) return;
          if (waitMs === 0) this.#latencyMs += LATENCY_WEIGHT * (performance.now() - startTime - this.#latencyMs);
          const asked = [...pending];
          for (const faulty of [...asked.slice(0, asked.indexOf(node)), ...refusers]) this.#demoteNode(faulty);
          settle(resolve, answer);
        } catch (error) {
          pending.delete(node);
          if (!isSettled) handleFailure(node, error);
        }
      };

      if (signal.aborted) return handleAbort();
      signal.addEventListener("abort", handleAbort);
      void startAttempt();
    });
  }

  #demoteNode(node: string): void {
    this.#demotedUntil.set(node, performance.now() + DEMOTION_MS);
  }

  /** Orders by fewest attempts, then with `lastNode` last, then by demotion, then by preference. */
  #selectNode(pending: Set<string>, attemptCounts: Map<string, number>, lastNode?: string): string | undefined {
    const now = performance.now();
    const getRank = (node: string) =>
      8 * (attemptCounts.get(node) ?? 0) +
      4 * Number(node === lastNode) +
      2 * Number((this.#demotedUntil.get(node) ?? 0) > now) +
      Number(node !== this.preferredNode);
    return this.#nodes.filter((node) => !pending.has(node)).sort((left, right) => getRank(left) - getRank(right))[0];
  }
}
