export { Account } from "./account.js";
export { Client } from "./client.js";
export { formatKey, parseKey } from "./entries.js";
export {
  AttemptExpiredError,
  CursorExpiredError,
  ExecutedInPredecessorError,
  InvalidCursorError,
  KeyConflictError,
  KeyQuotaExceededError,
  KeyWindowExpiredError,
  NotExecutedError,
  NotSentError,
  RefusalError,
  ReplacedError,
  UnavailableError,
  UnknownOutcomeError,
} from "./errors.js";
export { verifyReceipt } from "./files.js";
export { stringifyJson } from "./json-encoding.js";
export { RelayError } from "./relay.js";
export type * from "./types.js";
export { VerificationError } from "./verify/chain.js";
export { type Json, type JsonObject, parseJson } from "./verify/json.js";
export { JsonNumber } from "./verify/json-number.js";
export type { Report } from "./verify/receipt.js";
