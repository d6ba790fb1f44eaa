// A network may have tens of thousands of occasional clients, and a stall reaches all of them at once. A budget for
// each client bounds nothing then. So such a client is recognized by its rate, and asks almost no further nodes.

/** A client is occasional below this number of calls per second, averaged over CALL_RATE_PERIOD_MS. */
const MAX_OCCASIONAL_RATE = 20;
const CALL_RATE_PERIOD_MS = 5_000;
/** Separates two hedges. It is added again for each hedge since the last answer. */
export const MIN_HEDGE_GAP_MS = 1_000;
/** A timer that fires this late shows that the process lacks CPU time. */
const MAX_TIMER_LAG_MS = 50;
/** Lateness defers a hedge only until its request has this age. */
const MAX_LATE_PROCESS_WAIT_MS = 8_000;

/** Counts calls with exponential decay. It changes only with a call, so a busy client whose callers all wait stays busy. */
export class CallRate {
  #count = 0;
  #updateTime = 0;

  recordCall(): void {
    const now = performance.now();
    this.#count = this.#count * Math.exp((this.#updateTime - now) / CALL_RATE_PERIOD_MS) + 1;
    this.#updateTime = now;
  }

  get isOccasional(): boolean {
    return this.#count < (MAX_OCCASIONAL_RATE * CALL_RATE_PERIOD_MS) / 1000;
  }
}

/** Spaces the hedges of an occasional client. */
export class HedgeSchedule {
  #lastTime = Number.NEGATIVE_INFINITY;
  #unansweredCount = 0;

  takeHedge(): boolean {
    if (performance.now() - this.#lastTime < Math.max(this.#unansweredCount, 1) * MIN_HEDGE_GAP_MS) return false;
    this.#lastTime = performance.now();
    this.#unansweredCount++;
    return true;
  }

  recordAnswer(): void {
    this.#unansweredCount = 0;
  }
}

/** In a saturated process every timeout expires before the answers are read, and each hedge adds work. */
export function isProcessLate(timerDueTime: number, requestStartTime: number): boolean {
  const now = performance.now();
  return now - timerDueTime >= MAX_TIMER_LAG_MS && now - requestStartTime < MAX_LATE_PROCESS_WAIT_MS;
}
