import type { Account } from "./account.js";
import { parseKey } from "./entries.js";
import { hasRefusalCode } from "./errors.js";
import type { Network } from "./network.js";
import { checkPositive } from "./parameters.js";
import type { Routing } from "./router.js";
import { type PageAnswer, readPage } from "./rows.js";
import { runWithTimeout, waitForDelay } from "./tasks.js";
import type { Entry, Page, PrefixQuery, Query } from "./types.js";
import { compareBytes } from "./verify/bytes.js";
import { getNextKey, type KeyRange, selectPrefix } from "./verify/range.js";

const MAX_PAGE_ROWS = 1000;
/** A host keeps a round readable for this long, plus RENEWAL_INTERVAL_MS, after it has served a page of it. */
const PAGE_LIFETIME_MS = 10_000;
const RENEWAL_INTERVAL_MS = PAGE_LIFETIME_MS / 3;
const HOLDER_TIMEOUT_MS = PAGE_LIFETIME_MS / 2;
const RETRY_DELAY_MS = 500;

type PageSource = Routing & { round?: number };

/**
 * Reads the pages of one round. Only a host that has served a page holds that round once it has a later one, so a scan
 * keeps two such holders.
 */
export class Scan {
  readonly #network: Network;
  readonly #timeoutMs: number;
  readonly #query: Query & { account: Account };
  /** Selects the entries that are not read yet. */
  #range: KeyRange;
  #remainingCount: number;
  /** The holder that answered last comes first. */
  #holders: string[] = [];
  #renewalTime = 0;

  constructor(network: Network, timeoutMs: number, account: Account, query: PrefixQuery) {
    this.#network = network;
    this.#timeoutMs = timeoutMs;
    this.#query = { runtime: query.runtime, minRound: query.minRound, account };
    this.#range = selectPrefix(parseKey(query.prefix));
    this.#remainingCount = query.limit === undefined ? Number.POSITIVE_INFINITY : checkPositive("limit", query.limit);
    // An empty `after` starts at the first key, which may itself be empty.
    if (query.after) this.#skipThrough(query.after);
  }

  async *readPages(signal: AbortSignal | undefined): AsyncGenerator<Page> {
    let page = await this.#readFirstPage(signal);
    const { round } = page;
    while (!this.#isLastPage(page)) {
      this.#renewSecondHolder(round, signal);
      this.#remainingCount -= page.entries.length;
      this.#skipThrough((page.entries.at(-1) as Entry).key);
      yield page;
      page = await this.#readLaterPage(round, signal);
    }
    yield page;
  }

  #isLastPage({ entries, complete }: Page): boolean {
    return complete || entries.length === this.#remainingCount;
  }

  #skipThrough(key: string): void {
    const start = getNextKey(parseKey(key));
    if (compareBytes(start, this.#range.start) > 0) this.#range = { ...this.#range, start };
  }

  async #readFirstPage(signal: AbortSignal | undefined): Promise<Page> {
    const first = await this.#readPage({}, this.#timeoutMs, signal);
    this.#addHolder(first.node);
    if (this.#isLastPage(first.page)) return first.page;
    // The second host may be past the first one's round, but the first will pass through the second one's.
    const second = await this.#readPage({ excludedNode: first.node }, HOLDER_TIMEOUT_MS, signal).catch(() =>
      this.#readPage({ firstNodes: [first.node] }, this.#timeoutMs, signal),
    );
    this.#addHolder(second.node);
    return second.page;
  }

  /** All other hosts refuse at once, so a brief failure of both holders must not end the scan. */
  async #readLaterPage(round: number, signal: AbortSignal | undefined): Promise<Page> {
    const deadline = performance.now() + HOLDER_TIMEOUT_MS;
    for (;;) {
      try {
        const { page, node } = await this.#readPage({ round, firstNodes: this.#holders }, this.#timeoutMs, signal);
        this.#addHolder(node);
        return page;
      } catch (error) {
        if (!hasRefusalCode(error, "pruned") || performance.now() >= deadline) throw error;
      }
      await waitForDelay(RETRY_DELAY_MS);
    }
  }

  /** Repeats the latest page in the background. After a failure, the scan goes on with one holder. */
  #renewSecondHolder(round: number, signal: AbortSignal | undefined): void {
    if (this.#holders.length < 2 || performance.now() < this.#renewalTime) return;
    this.#renewalTime = performance.now() + RENEWAL_INTERVAL_MS;
    this.#readPage({ round, firstNodes: this.#holders.toReversed() }, HOLDER_TIMEOUT_MS, signal).catch(() => {});
  }

  #addHolder(node: string): void {
    this.#holders = [...new Set([node, ...this.#holders])].slice(0, 2);
  }

  #readPage(source: PageSource, timeoutMs: number, parent: AbortSignal | undefined): Promise<PageAnswer> {
    const limit = Math.min(this.#remainingCount, MAX_PAGE_ROWS);
    const request = { ...this.#query, ...source, range: this.#range, limit };
    return runWithTimeout(timeoutMs, parent, (signal) => readPage(this.#network, request, signal));
  }
}
