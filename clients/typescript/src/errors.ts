import * as pb from "./schema.js";

const FIRST_RETRYABLE_CODE = 16;

/** A node did not act on a request. A refusal proves nothing. */
export class RefusalError extends Error {
  override name = "RefusalError";
  /** The lowercase name of the code, such as "forbidden". */
  readonly code: string;
  readonly retryable: boolean;

  constructor(node: string, refusal: pb.Refusal) {
    const code = pb.RefusalCode[refusal.code]?.toLowerCase() ?? String(refusal.code);
    super(`node=${node} refused the request with code=${code}: ${refusal.message}`);
    this.code = code;
    this.retryable = refusal.code >= FIRST_RETRYABLE_CODE;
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

  constructor(readonly transactionId: string) {
    super(`transaction_id=${transactionId} expired without executing`);
  }
}

/** The transaction may have executed. Submit `transaction` again; do not sign its call again. */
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

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
