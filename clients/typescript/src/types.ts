import type { Json, JsonObject } from "./verify/json.js";
import type { Report } from "./verify/receipt.js";

export interface ClientOptions {
  /** The contents of the genesis file, which is all that the client trusts. */
  genesis: string;
  /** The URL of `maren relay` or `maren gateway`. */
  relayUrl: string;
  /** The gateway's token. A relay needs none. */
  token?: string;
  /** How long one transaction or page is retried. The default is 120 s. */
  timeoutMs?: number;
  /** The time to a transaction's expiry, and so to a proof of non-execution. The default is 90 s. */
  transactionLifetimeMs?: number;
  /** The age within which a read proves that its round was the newest. The default is 10 s. */
  maxStalenessMs?: number;
  /** The number of transactions in flight; further ones wait in order. The default is 2,000. */
  maxConcurrency?: number;
}

export interface Call {
  runtime: string;
  method: string;
  args: JsonObject;
  /** The public key that grant_role and revoke_role affect, in hexadecimal. */
  target?: string;
  /** Makes all of the account's calls to the runtime under this key execute once, whichever client sends them. */
  idempotencyKey?: string;
  /**
   * Makes `idempotencyKey` a timed key, which is refused after the runtime's key window and then uses no state. The time
   * is part of the key: store it with the key, because a call with another time executes again. It overrides `firstAttempt`.
   */
  keyTime?: Date;
  /**
   * A time no later than the first use of `idempotencyKey`. Without it, a key used under engine version 2 holds only
   * for the runtime's key window, one hour by default.
   */
  firstAttempt?: Date;
}

export interface TransactionResult extends Report {
  /** Is set if the call had already executed under its key. The other fields describe that first transaction. */
  replayed?: true;
  /**
   * Returns the contents of a receipt file, for `verifyReceipt` or `maren receipt verify`. With `includeCall`, it also
   * proves the method and the arguments. That throws for a `replayed` or fetched result, because hosts serve no calls.
   */
  encodeReceipt(options?: { includeCall?: boolean }): string;
}

export interface Query {
  runtime: string;
  /** The lowest acceptable round. The highest round that this client has verified always applies too. */
  minRound?: number;
}

export interface ReceiptQuery extends Query {
  transactionId: string;
}

export interface KeyQuery extends Query {
  /** The key in text form, as `formatKey` returns it. Plain text is its own text form. */
  key: string;
}

export interface PrefixQuery extends Query {
  prefix: string;
  /** Selects only keys above this one. */
  after?: string;
  /** The largest number of entries. By default there is no limit. */
  limit?: number;
}

export interface Entry {
  /** The key in text form. `parseKey` returns its bytes. */
  key: string;
  /** Holds the stored bytes if they are not JSON. */
  value: Json | Uint8Array;
  /** The stored JSON, if `stringifyJson(value)` writes it differently. */
  valueJson?: string;
}

export interface ReadResult extends Pick<Entry, "valueJson"> {
  /** Undefined if the key is provably absent. */
  value: Entry["value"] | undefined;
  round: number;
  stateRoot: string;
}

export interface Page {
  entries: Entry[];
  /** Reports a proof that no further key matches. */
  complete: boolean;
  round: number;
  stateRoot: string;
}

export interface EventQuery {
  runtime: string;
  /** The default is the start of the oldest round that a host holds. */
  cursor?: string;
}

export interface RuntimeEvent {
  name: string;
  data: Json;
  transactionId: string;
  /** The transaction's signer. */
  account: string;
  round: number;
  index: number;
  /** The round's time. */
  time: Date;
  /** Resumes after this event, on any node. */
  cursor: string;
}

/** Holds all events between two cursors. It may hold none. */
export interface EventBatch {
  events: RuntimeEvent[];
  /** Resumes after this batch. It also advances over rounds without events. */
  cursor: string;
  /** Reports a proof that the runtime had no further round within `maxStalenessMs`. Such a batch has no events. */
  caughtUp: boolean;
}

export interface ChangeQuery {
  runtime: string;
  /** Resumes after an earlier set or batch. By default the stream starts with a snapshot. */
  cursor?: string;
  /** Replaces `cursor` for a consumer that already has the rows after this round. */
  afterRound?: number;
}

/** The final effect of a round on one key. A round may delete a key that was absent. */
export type Change = (Entry & { deleted?: undefined }) | { key: string; deleted: true };

export interface ChangePosition {
  round: number;
  /** Resumes here, on any node and in any interface. */
  cursor: string;
  /** The snapshot has ended, so the consumer's rows equal the state after `round`. */
  complete: boolean;
}

/** Holds changes that a consumer applies atomically, in key order. It may hold none. */
export interface ChangeSet extends ChangePosition {
  /** The round's time. */
  time: Date;
  /** Marks a page of the snapshot: rows that exist after `round`, and may have been written before it. */
  snapshot: boolean;
  changes: Change[];
}

export interface ChangeBatch extends ChangePosition {
  sets: ChangeSet[];
  /** The position is complete, and its round was provably the newest within `maxStalenessMs`. */
  caughtUp: boolean;
}
