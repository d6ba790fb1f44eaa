import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Account, parseHex32 } from "./account.js";
import { NotExecutedError, UnknownOutcomeError } from "./errors.js";
import { decodeGenesis, encodeReceipt } from "./files.js";
import { type Exchange, Network } from "./network.js";
import { primitives } from "./primitives.js";
import { Relay } from "./relay.js";
import type { Routing } from "./router.js";
import * as pb from "./schema.js";
import { runWithTimeout, Semaphore } from "./tasks.js";
import type {
  Call,
  ClientOptions,
  Page,
  PrefixQuery,
  Query,
  ReadResult,
  RuntimeEvent,
  TransactionResult,
} from "./types.js";
import { compareBytes, concatBytes, encodeHex, isEqual } from "./verify/bytes.js";
import { type Chain, requireValid } from "./verify/chain.js";
import { LightClient } from "./verify/light-client.js";
import { getNextKey, type KeyRange, selectKey, selectPrefix } from "./verify/range.js";
import { buildReport } from "./verify/receipt.js";
import { type VerifiedRound, verifyOutcome, verifyOutcomePage } from "./verify/round.js";
import { type Freshness, verifyFreshness, verifyNonExecution, verifyRead } from "./verify/state.js";

const NONCE_BYTES = 16;
const MAX_TRANSACTION_BYTES = 1 << 20;
const MAX_TRANSACTION_LIFETIME_MS = 600_000;
const MAX_PAGE_ROWS = 1000;
const SECOND_HOST_TIMEOUT_MS = 1000;
const PAGE_RENEWAL_MS = 3000;
const OUTCOMES_WAIT_MS = 1000;
const IDLE_POLL_DELAY_MS = 20;
/** The largest delay that setTimeout supports. */
const MAX_INT32 = 2 ** 31 - 1;

interface PageSource extends Routing {
  /** The round of the earlier pages. The default is the node's newest. */
  round?: number;
}

/** Signs, submits and reads. It trusts only the genesis, and returns nothing that it has not verified. */
export class Client {
  readonly #network: Network;
  readonly #chain: Chain;
  readonly #transactionSlots: Semaphore;
  readonly #timeoutMs: number;
  readonly #transactionLifetimeMs: number;
  readonly #maxStalenessMs: number;

  private constructor(network: Network, options: ClientOptions) {
    this.#network = network;
    this.#chain = network.lightClient.chain;
    this.#transactionSlots = new Semaphore(checkPositive("maxConcurrency", options.maxConcurrency ?? 2000));
    this.#timeoutMs = checkPositive("timeoutMs", options.timeoutMs ?? 120_000);
    this.#transactionLifetimeMs = checkPositive(
      "transactionLifetimeMs",
      options.transactionLifetimeMs ?? 90_000,
      MAX_TRANSACTION_LIFETIME_MS,
    );
    this.#maxStalenessMs = checkPositive("maxStalenessMs", options.maxStalenessMs ?? 10_000);
  }

  /** Connects to nothing yet. An idle client holds no timer, and needs no closing. */
  static async create(options: ClientOptions): Promise<Client> {
    const genesis = decodeGenesis(options.genesis);
    const lightClient = await LightClient.create(primitives, genesis, genesis.trustedChanges);
    return new Client(new Network(new Relay(options.relayUrl, options.token), lightClient, genesis), options);
  }

  /** Signs and submits a call. It signs once a slot is free, so that a queued call does not expire. */
  executeCall(account: Account, call: Call, signal?: AbortSignal): Promise<TransactionResult> {
    return this.#transactionSlots.runTask(async () =>
      this.#sendTransaction(await this.signTransaction(account, call), signal),
    );
  }

  /** Returns an encoded transaction. Store it before submitting it, to learn its outcome after a crash. */
  async signTransaction(account: Account, { runtime, method, args, target }: Call): Promise<Uint8Array> {
    const json = JSON.stringify(args, rejectNonFinite);
    if (!json?.startsWith("{")) throw new TypeError(`args of method=${method} must be a JSON object`);
    const body = toBinary(
      pb.TransactionBodySchema,
      create(pb.TransactionBodySchema, {
        runtime,
        account: hexToBytes(account.publicKey),
        nonce: crypto.getRandomValues(new Uint8Array(NONCE_BYTES)),
        expiryUnixMs: BigInt(Date.now() + this.#transactionLifetimeMs),
        method,
        args: concatBytes(json),
        target: target === undefined ? undefined : parseHex32("target", target),
      }),
    );
    checkPositive("transaction_bytes", body.length, MAX_TRANSACTION_BYTES);
    return toBinary(pb.SignedSchema, await account.signBody(this.#chain, "transaction", body));
  }

  /** A transaction executes at most once, however often it is submitted. */
  submitTransaction(transaction: Uint8Array, signal?: AbortSignal): Promise<TransactionResult> {
    return this.#transactionSlots.runTask(() => this.#sendTransaction(transaction, signal));
  }

  async fetchReceipt(
    account: Account,
    query: Query & { transactionId: string },
    signal?: AbortSignal,
  ): Promise<TransactionResult> {
    const transactionId = parseHex32("transactionId", query.transactionId);
    return this.#runExchange(signal, {
      runtime: query.runtime,
      minRound: this.#getMinRound(query),
      account,
      buildRequest: ({ credential }) => ({ case: "receipt", value: { credential, transactionId } }),
      verifyAnswer: (answer, round) => this.#verifyResult(transactionId, answer, round),
    });
  }

  async readKey(account: Account, query: Query & { key: string }, signal?: AbortSignal): Promise<ReadResult> {
    const { entries, round, stateRoot } = await this.#readPage(account, query, selectKey(query.key), 1, {}, signal);
    return { value: entries[0]?.value, round, stateRoot };
  }

  /** Returns the entries of `scanPrefix` together. */
  async readPrefix(account: Account, query: PrefixQuery, signal?: AbortSignal): Promise<Page> {
    const pages: Page[] = [];
    for await (const page of this.scanPrefix(account, { ...query, limit: query.limit ?? MAX_PAGE_ROWS }, signal))
      pages.push(page);
    return { ...(pages[0] as Page), entries: pages.flatMap((page) => page.entries) };
  }

  /** Yields at least one page. All pages are of one round, in key order, with no entry omitted. */
  async *scanPrefix(account: Account, query: PrefixQuery, signal?: AbortSignal): AsyncGenerator<Page> {
    const range = selectPrefix(query.prefix);
    if (query.after !== undefined && compareBytes(getNextKey(query.after), range.start) > 0)
      range.start = getNextKey(query.after);
    let remaining = query.limit === undefined ? Number.POSITIVE_INFINITY : checkPositive("limit", query.limit);
    const readPage = (source: PageSource, pageSignal = signal) =>
      this.#readPage(account, query, range, Math.min(remaining, MAX_PAGE_ROWS), source, pageSignal);
    // Only a node that serves a page holds its round, so a second one must serve some to take hedges.
    const repeatPage = (source: PageSource) =>
      runWithTimeout(SECOND_HOST_TIMEOUT_MS, signal, (limited) => readPage(source, limited)).catch(() => undefined);
    let answer = await readPage({});
    let holders = [answer.node];
    if (answer.nextKey && answer.entries.length < remaining)
      answer = (await repeatPage({ lastNode: answer.node })) ?? answer;
    for (let renewalTime = 0; ;) {
      const { nextKey, node, ...page } = answer;
      remaining -= page.entries.length;
      yield page;
      if (!nextKey || remaining === 0) return;
      range.start = nextKey;
      holders = [...new Set([node, ...holders])].slice(0, 2);
      if (holders.length > 1 && performance.now() >= renewalTime) {
        renewalTime = performance.now() + PAGE_RENEWAL_MS;
        void repeatPage({ round: answer.round, firstNodes: holders.slice(1) });
      }
      answer = await readPage({ round: answer.round, firstNodes: holders });
    }
  }

  /** Yields every event from `cursor` on, in order, and waits for new ones. The default is the first event. */
  async *followEvents(
    account: Account,
    { runtime, cursor = "1.0.0" }: { runtime: string; cursor?: string },
    signal?: AbortSignal,
  ): AsyncGenerator<RuntimeEvent> {
    if (!/^\d{1,15}\.\d{1,9}\.\d{1,9}$/.test(cursor.trim()))
      throw new TypeError(`cursor=${cursor} is not ROUND.INDEX.EVENT`);
    let [round, index, skipCount] = cursor.split(".").map(Number) as [number, number, number];
    round = Math.max(round, 1);
    for (;;) {
      const page = await this.#readOutcomes(account, runtime, BigInt(round), index, signal);
      if (!page) {
        // A faulty node could answer without waiting.
        await new Promise((resolve) => setTimeout(resolve, IDLE_POLL_DELAY_MS));
        continue;
      }
      for (const { events, transactionId } of page.reports) {
        for (const [eventIndex, event] of events.entries()) {
          if (eventIndex >= skipCount)
            yield { ...event, transactionId, round, index, cursor: `${round}.${index}.${eventIndex + 1}` };
        }
        [index, skipCount] = [index + 1, 0];
      }
      if (index === page.outcomeCount) [round, index, skipCount] = [round + 1, 0, 0];
    }
  }

  async #sendTransaction(encoded: Uint8Array, signal?: AbortSignal): Promise<TransactionResult> {
    const transaction = fromBinary(pb.SignedSchema, encoded);
    checkPositive("transaction_bytes", transaction.body.length, MAX_TRANSACTION_BYTES);
    const { runtime, expiryUnixMs } = fromBinary(pb.TransactionBodySchema, transaction.body);
    const id = await this.#chain.computeHash("transaction", transaction.body);
    const result = await this.#runExchange(signal, {
      runtime,
      buildRequest: ({ isRetry }) => ({ case: "submit", value: { transaction, overdue: isRetry, proveExpiry: true } }),
      verifyAnswer: async (answer, round) => {
        if (answer.case === "nonExecution")
          return verifyNonExecution(this.#chain, round, id, expiryUnixMs, answer.value);
        requireValid(
          expiryUnixMs - round.input.timeUnixMs <= MAX_TRANSACTION_LIFETIME_MS,
          `round=${round.input.round} is too old to have executed a transaction with expiry_unix_ms=${expiryUnixMs}`,
        );
        return this.#verifyResult(id, answer, round);
      },
    }).catch((error) => {
      // A RangeError reports an unknown runtime, before anything is sent.
      throw error instanceof RangeError ? error : new UnknownOutcomeError(encodeHex(id), encoded, error);
    });
    if (!result) throw new NotExecutedError(encodeHex(id));
    return result;
  }

  async #verifyResult(id: Uint8Array, answer: pb.Response["kind"], round: VerifiedRound): Promise<TransactionResult> {
    requireValid(
      answer.case === "outcome" && answer.value.path,
      `the response has kind=${answer.case}, expected an outcome with a path`,
    );
    const outcome = await verifyOutcome(this.#chain, round, answer.value.outcome, answer.value.path);
    const report = buildReport(round, answer.value.path.index, outcome);
    requireValid(
      isEqual(outcome.transactionId, id),
      `the outcome is that of another transaction_id=${report.transactionId}`,
    );
    return { ...report, encodeReceipt: () => encodeReceipt(this.#chain.id, round, answer.value) };
  }

  #readPage(account: Account, query: Query, range: KeyRange, limit: number, source: PageSource, signal?: AbortSignal) {
    const minRound = source.round ? 0n : this.#getMinRound(query);
    const request = create(pb.ReadRequestSchema, { ...range, limit, round: BigInt(source.round ?? 0) });
    return this.#runExchange(signal, {
      runtime: query.runtime,
      minRound,
      ...source,
      account,
      buildRequest: ({ credential }) => ({ case: "read", value: { ...request, credential } }),
      verifyAnswer: async (answer, round, node) => {
        requireValid(answer.case === "read", `the response has kind=${answer.case}, expected read`);
        const page = await verifyRead(
          this.#network.lightClient,
          round,
          { ...request, minRound },
          answer.value,
          this.#getFreshness(),
        );
        requireValid(
          page.entries.length <= limit,
          `the page has row_count=${page.entries.length}, above limit=${limit}`,
        );
        return { ...page, node, round: Number(round.input.round), stateRoot: encodeHex(round.output.stateRoot) };
      },
    });
  }

  /** Returns undefined if the round is not finalized yet. */
  #readOutcomes(account: Account, runtime: string, requestedRound: bigint, firstIndex: number, signal?: AbortSignal) {
    const highest = this.#network.getHighestRound(runtime);
    const minRound = highest < requestedRound ? highest : requestedRound;
    return this.#runExchange(signal, {
      runtime,
      minRound,
      account,
      waitMs: OUTCOMES_WAIT_MS,
      buildRequest: ({ credential }) => ({
        case: "outcomes",
        value: { credential, round: requestedRound, firstIndex },
      }),
      verifyAnswer: async (answer, round) => {
        requireValid(answer.case === "outcomes", `the response has kind=${answer.case}, expected outcomes`);
        requireValid(
          minRound <= round.input.round && round.input.round <= requestedRound,
          `the page has round=${round.input.round}, outside [${minRound}, ${requestedRound}]`,
        );
        if (round.input.round < requestedRound)
          return verifyFreshness(this.#network.lightClient, round, answer.value.freshness, this.#getFreshness());
        const outcomes = await verifyOutcomePage(this.#chain, round, firstIndex, answer.value);
        const reports = outcomes.map((outcome, offset) => buildReport(round, firstIndex + offset, outcome));
        return { reports, outcomeCount: round.output.outcomeCount };
      },
    });
  }

  #runExchange<Answer>(parent: AbortSignal | undefined, exchange: Exchange<Answer>): Promise<Answer> {
    return runWithTimeout(this.#timeoutMs, parent, (signal) => this.#network.runExchange(signal, exchange));
  }

  #getMinRound({ runtime, minRound = 0 }: Query): bigint {
    const highest = this.#network.getHighestRound(runtime);
    return highest > minRound ? highest : BigInt(minRound);
  }

  #getFreshness(): Freshness {
    return { nowUnixMs: Date.now(), maxStalenessMs: this.#maxStalenessMs };
  }
}

function checkPositive(parameter: string, value: number, max = MAX_INT32): number {
  if (!Number.isInteger(value) || value < 1 || value > max)
    throw new RangeError(`${parameter}=${value} must be an integer from 1 to ${max}`);
  return value;
}

/** JSON.stringify would silently replace NaN and the infinities with null. */
function rejectNonFinite(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value))
    throw new TypeError(`args has ${name}=${value}, which is not a JSON number`);
  return value;
}
