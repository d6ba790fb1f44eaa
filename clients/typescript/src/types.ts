import type { Json, JsonObject } from "./verify/json.js";
import type { Report } from "./verify/receipt.js";
import type { Entry } from "./verify/state.js";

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
}

export interface TransactionResult extends Report {
  /** Returns the contents of a receipt file, for `verifyReceipt` or `maren receipt verify`. */
  encodeReceipt(): string;
}

export interface Query {
  runtime: string;
  /** The lowest acceptable round. The highest round that this client has verified always applies too. */
  minRound?: number;
}

export interface PrefixQuery extends Query {
  prefix: string;
  /** Selects only keys above this one. */
  after?: string;
  /** The largest number of entries. The default is 1,000 for readPrefix, and no limit for scanPrefix. */
  limit?: number;
}

export interface ReadResult {
  /** Undefined if the key is provably absent. */
  value: Json | undefined;
  round: number;
  stateRoot: string;
}

export interface Page {
  entries: Entry[];
  round: number;
  stateRoot: string;
}

export interface RuntimeEvent {
  name: string;
  data: Json;
  transactionId: string;
  round: number;
  index: number;
  /** Resumes after this event, on any node. */
  cursor: string;
}
