import type { Account } from "./account.js";
import { NotSentError } from "./errors.js";
import type { EncodedCall, Signer, Transaction } from "./signer.js";
import { type FinalOutcome, isExpiredLocally, type Submitter } from "./submitter.js";
import { runWithTimeout, type Semaphore } from "./tasks.js";
import type { TransactionResult } from "./types.js";

/** Keeps the calls that await their receipts within one account's share of a host's pool. */
const MAX_UNFINISHED_BYTES = 8 << 20;
const MAX_UNFINISHED_CALLS = 4096;

type CallResult = PromiseSettledResult<TransactionResult>;

/** The parts of a Client that execute calls. */
export interface Executor {
  signer: Signer;
  submitter: Submitter;
  slots: Semaphore;
  timeoutMs: number;
}

interface Attempt {
  transaction: Transaction;
  /** Is set once it is proved. */
  outcome?: FinalOutcome;
}

/** Executes calls to one runtime in their order. Each transaction names the one before it, so none waits to be sent. */
export class Sequence {
  readonly #executor: Executor;
  readonly #account: Account;
  readonly #calls: EncodedCall[];
  /** Holds the results of a prefix of #calls. */
  readonly #results: CallResult[] = [];
  /** A call that is signed again names no predecessor, so all calls before it must have executed. */
  #isPrefixExecuted = true;
  /** Holds the attempts of the calls that follow that prefix. */
  #unfinished: { attempt: Attempt; result: Promise<CallResult> }[] = [];
  #unfinishedBytes = 0;
  /** Aborts the unfinished attempts. */
  #controller = new AbortController();
  /** Is set once a call has ended without an outcome, so that no later one can be ordered after it. */
  #failure: PromiseRejectedResult | undefined;
  #progressTime = performance.now();

  constructor(executor: Executor, account: Account, calls: EncodedCall[]) {
    const foreign = calls.find(({ runtime }) => runtime !== calls[0]?.runtime);
    if (foreign) throw new TypeError(`runtime=${foreign.runtime} differs from that of the first call`);
    this.#executor = executor;
    this.#account = account;
    this.#calls = calls;
  }

  async executeCalls(signal: AbortSignal | undefined): Promise<CallResult[]> {
    while (this.#results.length < this.#calls.length) {
      const call = this.#calls[this.#results.length + this.#unfinished.length];
      const hasRoom = this.#unfinished.length < MAX_UNFINISHED_CALLS && this.#unfinishedBytes < MAX_UNFINISHED_BYTES;
      if (call && hasRoom && !this.#failure) await this.#startCall(call, signal);
      else if (this.#unfinished.length > 0) await this.#finishOldestCall(signal);
      else this.#results.push({ status: "rejected", reason: new NotSentError(this.#failure?.reason) });
    }
    return this.#results;
  }

  async #startCall(call: EncodedCall, signal: AbortSignal | undefined): Promise<void> {
    const { slots, signer } = this.#executor;
    const hasSlot = await slots.acquireSlot(signal);
    try {
      signal?.throwIfAborted();
      if (this.#failure) throw this.#failure.reason;
      const previous = this.#unfinished.at(-1)?.attempt;
      const predecessor = previous && !hasExecuted(previous) ? previous.transaction : undefined;
      const attempt = { transaction: await signer.signCall(this.#account, call, predecessor) };
      const signals = signal ? [signal, this.#controller.signal] : [this.#controller.signal];
      this.#unfinished.push({ attempt, result: this.#submitAttempt(attempt, AbortSignal.any(signals)) });
      this.#unfinishedBytes += attempt.transaction.signed.body.length;
    } catch (reason) {
      this.#failure = { status: "rejected", reason };
      if (hasSlot) slots.releaseSlot();
    }
  }

  /** Takes ownership of one slot. */
  async #submitAttempt(attempt: Attempt, parent: AbortSignal): Promise<CallResult> {
    const { slots, submitter, timeoutMs } = this.#executor;
    try {
      const value = await runWithTimeout(timeoutMs, parent, async (signal) => {
        try {
          attempt.outcome = await submitter.sendTransaction(attempt.transaction, signal);
        } catch (reason) {
          this.#failure ??= { status: "rejected", reason };
          return submitter.resolveRetiredKey(this.#account, attempt.transaction, reason, signal);
        }
        if (hasExecuted(attempt)) this.#progressTime = performance.now();
        return submitter.interpretOutcome(attempt.transaction, attempt.outcome, this.#account, signal);
      });
      return { status: "fulfilled", value };
    } catch (reason) {
      if (!hasExecuted(attempt)) this.#failure ??= { status: "rejected", reason };
      return { status: "rejected", reason };
    } finally {
      slots.releaseSlot();
    }
  }

  async #finishOldestCall(signal: AbortSignal | undefined): Promise<void> {
    const oldest = this.#unfinished.shift();
    if (!oldest) return;
    const result = await oldest.result;
    const { transaction, outcome } = oldest.attempt;
    this.#unfinishedBytes -= transaction.signed.body.length;
    const hasTime = !signal?.aborted && performance.now() - this.#progressTime < this.#executor.timeoutMs;
    if (outcome === "expired" && isExpiredLocally(transaction) && this.#isPrefixExecuted && hasTime) {
      await this.#discardUnfinishedAttempts();
      return;
    }
    this.#results.push(result);
    this.#isPrefixExecuted &&= hasExecuted(oldest.attempt);
  }

  /** The successors of an expired transaction can never execute, so their calls can be signed again. */
  async #discardUnfinishedAttempts(): Promise<void> {
    this.#controller.abort();
    await Promise.all(this.#unfinished.map(({ result }) => result));
    this.#controller = new AbortController();
    this.#unfinished = [];
    this.#unfinishedBytes = 0;
    this.#failure = undefined;
  }
}

/** A refusal for the key quota is finalized, but its call can still execute, and must precede the later ones. */
function hasExecuted({ outcome }: Attempt): boolean {
  return outcome !== undefined && outcome !== "expired" && outcome.error !== "key_quota_exceeded";
}
