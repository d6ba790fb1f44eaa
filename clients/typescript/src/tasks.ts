import { UnavailableError } from "./errors.js";

/** Runs `task` with a signal that aborts after `timeoutMs`, when `parent` does, and when the task ends. */
export async function runWithTimeout<Result>(
  timeoutMs: number,
  parent: AbortSignal | undefined,
  task: (signal: AbortSignal) => Promise<Result>,
): Promise<Result> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new Error(`timeoutMs=${timeoutMs} elapsed`)), timeoutMs);
  try {
    return await task(parent ? AbortSignal.any([parent, controller.signal]) : controller.signal);
  } finally {
    clearTimeout(timer);
    controller.abort("the call has ended");
  }
}

/**
 * Returns a function whose overlapping calls share one run of `task`, with the first call's arguments. That run aborts
 * when all of them have.
 */
export function shareCalls<Arguments extends unknown[]>(
  task: (signal: AbortSignal, ...rest: Arguments) => Promise<void>,
): (signal: AbortSignal, ...rest: Arguments) => Promise<void> {
  let current: { controller: AbortController; result: Promise<void>; callerCount: number } | undefined;
  return async (signal, ...rest) => {
    if (signal.aborted) throw new UnavailableError(signal.reason);
    if (!current || current.controller.signal.aborted) {
      const controller = new AbortController();
      current = {
        controller,
        result: task(controller.signal, ...rest).finally(() => controller.abort()),
        callerCount: 0,
      };
    }
    const run = current;
    run.callerCount++;
    return new Promise((resolve, reject) => {
      // The last caller gets the task's own error, which names the last failure.
      const handleAbort = () =>
        --run.callerCount === 0 ? run.controller.abort(signal.reason) : reject(new UnavailableError(signal.reason));
      signal.addEventListener("abort", handleAbort);
      run.result.then(resolve, reject).finally(() => signal.removeEventListener("abort", handleAbort));
    });
  };
}

/** Runs a bounded number of tasks at once, and the rest in order of arrival. */
export class Semaphore {
  #freeCount: number;
  // Two stacks form the queue, because Array.shift takes linear time on long arrays.
  #arriving: (() => void)[] = [];
  #leaving: (() => void)[] = [];

  constructor(capacity: number) {
    this.#freeCount = capacity;
  }

  async runTask<Result>(task: () => Promise<Result>): Promise<Result> {
    await this.acquireSlot();
    try {
      return await task();
    } finally {
      this.releaseSlot();
    }
  }

  async acquireSlot(): Promise<void> {
    this.#freeCount--;
    if (this.#freeCount < 0) await new Promise<void>((resolve) => this.#arriving.push(resolve));
  }

  releaseSlot(): void {
    this.#freeCount++;
    if (this.#leaving.length === 0) this.#leaving = this.#arriving.splice(0).reverse();
    this.#leaving.pop()?.();
  }
}

export function waitForDelay(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, Math.max(0, delayMs)));
}
