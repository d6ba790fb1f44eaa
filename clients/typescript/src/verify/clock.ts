import { requireValid } from "./chain.js";

/** A monotonic clock runs at most this much faster than real time. */
const MAX_DRIFT = 0.001;

/**
 * Tells the age of blocks. Every verified block proves that the present is no earlier than its time, so a local clock
 * that is behind cannot make an old block look recent once a newer one has been seen.
 */
export class Clock {
  /** The highest proved lower bound of the time, at monotonic time 0. */
  #floorOriginUnixMs = Number.NEGATIVE_INFINITY;

  observeBlock(timeUnixMs: number): void {
    this.#floorOriginUnixMs = Math.max(this.#floorOriginUnixMs, timeUnixMs - getElapsedMs());
  }

  estimateTimeUnixMs(): number {
    return Math.max(Date.now(), this.#getFloorUnixMs());
  }

  getAgeMs(timeUnixMs: number): number {
    return this.estimateTimeUnixMs() - timeUnixMs;
  }

  isFresh(timeUnixMs: number, maxStalenessMs: number): boolean {
    return Math.max(this.#getSkewMs(), this.getAgeMs(timeUnixMs)) <= maxStalenessMs;
  }

  /** A clock that is far behind cannot tell whether the newest block that it has seen is old, so nothing is fresh. */
  checkFreshness(timeUnixMs: number, maxStalenessMs: number): void {
    const skewMs = this.#getSkewMs();
    requireValid(
      skewMs <= maxStalenessMs,
      `clock skew: the local clock is ${skewMs} ms behind a verified block, above max_staleness_ms=${maxStalenessMs}`,
    );
    const ageMs = this.getAgeMs(timeUnixMs);
    requireValid(
      ageMs <= maxStalenessMs,
      `block_age_ms=${ageMs} exceeds max_staleness_ms=${maxStalenessMs}: the node is behind, or there is clock skew`,
    );
  }

  #getSkewMs(): number {
    return this.#getFloorUnixMs() - Date.now();
  }

  #getFloorUnixMs(): number {
    return Math.floor(this.#floorOriginUnixMs + getElapsedMs());
  }
}

function getElapsedMs(): number {
  return (1 - MAX_DRIFT) * performance.now();
}
