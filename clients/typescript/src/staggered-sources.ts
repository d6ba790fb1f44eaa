import { UnavailableError } from "./errors.js";
import { isProcessLate } from "./occasional.js";
import { RelayConnectionError } from "./relay.js";
import { MAX_BACKOFF_MS, MIN_BACKOFF_MS } from "./router.js";
import { propagateAbort, TaskController, type TaskSignal } from "./task-signal.js";
import { waitForDelay } from "./tasks.js";

/** The first source has this lead over the second, and the second twice as much over the third. */
const FIRST_LEAD_MS = 1_000;

export type Source<Result> = (signal: TaskSignal) => Promise<Result>;

/**
 * Returns the first result, or the last source's failure. Each source starts once the one before it has failed or
 * used its lead. None is abandoned for being slow, because on a long link all of them are. While the relay is
 * unreachable, only the first source is repeated.
 */
export async function fetchFromAnySource<Result>(
  sources: Source<Result>[],
  signal: TaskSignal,
  reportFailure: (failure: unknown) => void,
): Promise<Result> {
  for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs)) {
    const controller = new TaskController();
    const stopPropagation = propagateAbort(signal, controller);
    try {
      return await raceSources(sources, controller, reportFailure);
    } catch (error) {
      if (!(error instanceof RelayConnectionError)) throw error;
      controller.abort(error);
      await waitForDelay(backoffMs * (0.5 + Math.random()), signal);
      if (signal.aborted) throw new UnavailableError(error);
    } finally {
      stopPropagation();
      controller.abort("another source has answered");
    }
  }
}

function raceSources<Result>(
  sources: Source<Result>[],
  signal: TaskSignal,
  reportFailure: (failure: unknown) => void,
): Promise<Result> {
  const startTime = performance.now();
  let timer: ReturnType<typeof setTimeout> | undefined;
  let nextIndex = 0;
  return new Promise<Result>((resolve, reject) => {
    const awaitLead = (leadMs: number) => {
      const dueTime = performance.now() + leadMs;
      timer = setTimeout(() => (isProcessLate(dueTime, startTime) ? awaitLead(leadMs) : startSource()), leadMs);
    };
    const startSource = () => {
      clearTimeout(timer);
      const index = nextIndex++;
      const isLast = nextIndex === sources.length;
      if (!isLast) awaitLead(FIRST_LEAD_MS << index);
      sources[index]?.(signal).then(resolve, (error) => {
        if (!isLast && !signal.aborted) reportFailure(error);
        if (isLast || error instanceof RelayConnectionError) reject(error);
        else if (nextIndex === index + 1) startSource();
      });
    };
    startSource();
  }).finally(() => {
    clearTimeout(timer);
    nextIndex = Number.POSITIVE_INFINITY;
  });
}
