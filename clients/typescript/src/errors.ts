import * as pb from "./schema.js";

const FIRST_RETRYABLE_CODE = 16;
const MAX_RETRY_AFTER_MS = 2_000;
const CLOCK_SKEW_NOTE = ": the local clock is far behind the network's (clock skew)";

type RefusalHints = Pick<pb.Refusal, "nextRound" | "retryAfterMs">;

/** A node did not act on a request. A refusal proves nothing. */
export class RefusalError extends Error {
  override name = "RefusalError";
  /** The lowercase name of the code, such as "forbidden". */
  readonly code: string;
  readonly retryable: boolean;
  /** For pruned events, the later rounds that hosts claim to hold, in ascending order. They are unverified hints. */
  nextRounds: number[];
  /** With the code "overloaded", the delay for which the node has asked, or 0. */
  readonly retryAfterMs: number;

  /** `node` is undefined if the verified ledger shows that every node would refuse. */
  constructor(node: string | undefined, refusal: Pick<pb.Refusal, "code" | "message"> & Partial<RefusalHints>) {
    const code = pb.RefusalCode[refusal.code]?.toLowerCase() ?? String(refusal.code);
    super(`${node ? `node=${node}` : "the client"} refused the request with code=${code}: ${refusal.message}`);
    this.code = code;
    this.retryable = refusal.code >= FIRST_RETRYABLE_CODE;
    this.nextRounds = refusal.nextRound ? [Number(refusal.nextRound)] : [];
    this.retryAfterMs = Math.min(refusal.retryAfterMs ?? 0, MAX_RETRY_AFTER_MS);
  }
}

/**
 * The runtime was lost, and `successor` continues from its state after `restoredRound`. The effects of the later
 * rounds, up to `lastRound`, are lost although their receipts verify. Its code is "retired".
 */
export class ReplacedError extends RefusalError {
  override name = "ReplacedError";
  readonly successor: string;
  readonly restoredRound: number;
  readonly lastRound: number;

  constructor(runtime: string, { name, restoredRound, lastRound }: pb.Successor) {
    const loss =
      restoredRound === lastRound ? "no round is lost" : `rounds ${restoredRound + 1n} to ${lastRound} are lost`;
    super(undefined, {
      code: pb.RefusalCode.RETIRED,
      message: `runtime=${runtime} is replaced by runtime=${name}, and ${loss}`,
    });
    this.successor = name;
    this.restoredRound = Number(restoredRound);
    this.lastRound = Number(lastRound);
  }
}

/** As the cause of an UnknownOutcomeError: the call has executed in a replaced runtime, and the successor has its effects. */
export class ExecutedInPredecessorError extends Error {
  override name = "ExecutedInPredecessorError";

  constructor(readonly transactionId: string) {
    super(`the call has executed as transaction_id=${transactionId} in a replaced runtime, whose receipts are lost`);
  }
}

/** No node gave a verified answer before the call's signal aborted. `cause` is the last failure. */
export class UnavailableError extends Error {
  override name = "UnavailableError";

  constructor(cause: unknown) {
    super(`no verified answer before the timeout: ${describeError(cause)}`, { cause });
  }
}

/** The transaction provably never executes, so signing its call again is safe. */
export class NotExecutedError extends Error {
  override name = "NotExecutedError";

  constructor(
    readonly transactionId: string,
    hasClockSkew = false,
  ) {
    super(`transaction_id=${transactionId} expired without executing${hasClockSkew ? CLOCK_SKEW_NOTE : ""}`);
  }
}

/** The transaction may have executed. Submit `transaction` again, or repeat the call under its idempotency key. */
export class UnknownOutcomeError extends Error {
  override name = "UnknownOutcomeError";
  // Private, so that logging the error does not print the call's arguments.
  readonly #transaction: Uint8Array;

  constructor(
    readonly transactionId: string,
    transaction: Uint8Array,
    cause: unknown,
  ) {
    super(`the outcome of transaction_id=${transactionId} is unknown: ${describeError(cause)}`, { cause });
    this.#transaction = transaction;
  }

  get transaction(): Uint8Array {
    return this.#transaction;
  }
}

/** This attempt reached no node, so repeating the call is safe. */
export class NotSentError extends Error {
  override name = "NotSentError";

  constructor(cause: unknown) {
    super(`the call was not sent: ${describeError(cause)}`, { cause });
  }
}

/** The account has used the idempotency key for another call. This call has not executed. */
export class KeyConflictError extends Error {
  override name = "KeyConflictError";

  constructor(readonly transactionId: string) {
    super(`the idempotency key of transaction_id=${transactionId} was first used with another method, args or target`);
  }
}

/** As the cause of an UnknownOutcomeError: no further attempt can execute, but an earlier one may have. */
export class KeyWindowExpiredError extends Error {
  override name = "KeyWindowExpiredError";

  constructor() {
    super("keyTime or firstAttempt is older than the runtime's key window");
  }
}

/** As the cause of an UnknownOutcomeError: this attempt has not executed. Repeat the call under the same key later. */
export class KeyQuotaExceededError extends Error {
  override name = "KeyQuotaExceededError";

  constructor() {
    super("this attempt has not executed, because the runtime's quota of idempotency keys is used up");
  }
}

/** Returns an error if the code of a finalized transaction is no outcome of its call, which another may have executed. */
export function getUnknownOutcomeCause(errorCode: string | undefined): Error | undefined {
  if (errorCode === "key_window_expired") return new KeyWindowExpiredError();
  if (errorCode === "key_quota_exceeded") return new KeyQuotaExceededError();
  return undefined;
}

/** As the cause of an UnknownOutcomeError: this transaction never executes, but another one under its key may have. */
export class AttemptExpiredError extends Error {
  override name = "AttemptExpiredError";

  constructor(hasClockSkew: boolean) {
    super(`this attempt has expired${hasClockSkew ? CLOCK_SKEW_NOTE : ""}`);
  }
}

/** A cursor is malformed, or is no position in the runtime's events or changes. */
export class InvalidCursorError extends TypeError {
  override name = "InvalidCursorError";

  constructor(cursor: string, problem: string) {
    super(`cursor=${String(cursor).slice(0, 80)} ${problem}`);
  }
}

/** The hosts cannot deliver the round after a cursor of changes. It has left the retention, or ran before engine version 4. */
export class CursorExpiredError extends Error {
  override name = "CursorExpiredError";

  constructor(round: number, cause: unknown) {
    super(`the cursor of round=${round} has expired, so start again with a snapshot: ${describeError(cause)}`, {
      cause,
    });
  }
}

/** Is true only for a refusal that enough operators gave to end a request. */
export function hasRefusalCode(error: unknown, code: string): boolean {
  return error instanceof RefusalError && error.code === code;
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
