export { Account } from "./account.js";
export { Client } from "./client.js";
export { NotExecutedError, RefusalError, UnavailableError, UnknownOutcomeError } from "./errors.js";
export { verifyReceipt } from "./files.js";
export { RelayError } from "./relay.js";
export type * from "./types.js";
export { VerificationError } from "./verify/chain.js";
export type { Json, JsonObject, Report } from "./verify/receipt.js";
export type { Entry } from "./verify/state.js";
