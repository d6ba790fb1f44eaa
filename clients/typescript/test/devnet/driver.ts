// Performs the conformance requests of e2e/conformance_driver_test.go, one JSON line each. Its argument is timeoutMs.
import { createInterface } from "node:readline";
import {
  type Call,
  Client,
  parseJson,
  RefusalError,
  type Report,
  stringifyJson,
  verifyReceipt,
} from "../../src/index.js";
import { account, clientOptions } from "./environment.js";

interface CallRequest extends Pick<Call, "method" | "args"> {
  idempotency_key?: string;
  key_time?: string;
  first_attempt?: string;
}

interface Request extends CallRequest {
  operation: keyof typeof operations;
  runtime: string;
  calls: CallRequest[];
  transaction_id: string;
  key: string;
  prefix: string;
  after?: string;
  limit?: number;
  cursor?: string;
  receipt: string;
}

const FAILURES: Record<string, string> = {
  InvalidCursorError: "invalid_cursor",
  KeyConflictError: "key_conflict",
  NotExecutedError: "not_executed",
  NotSentError: "not_executed",
  TypeError: "not_executed",
  UnavailableError: "unavailable",
  UnknownOutcomeError: "outcome_unknown",
  VerificationError: "invalid_receipt",
};

const client = await Client.create({ ...clientOptions, timeoutMs: Number(process.argv[2]) });

function buildCall(runtime: string, { method, args, idempotency_key, key_time, first_attempt }: CallRequest): Call {
  const firstAttempt = first_attempt ? new Date(first_attempt) : undefined;
  const keyTime = key_time ? new Date(key_time) : undefined;
  return { runtime, method, args, idempotencyKey: idempotency_key, keyTime, firstAttempt };
}

function describeOutcome({ result, error, transactionId, replayed }: Report & { replayed?: true }) {
  return { result, error, transaction_id: transactionId, replayed };
}

function classifyFailure(error: Error): string {
  const refusal = error.name === "UnavailableError" ? undefined : (error.cause ?? error);
  return refusal instanceof RefusalError ? refusal.code : (FAILURES[error.name] ?? error.name);
}

const operations = {
  call: async (request: Request): Promise<object> =>
    describeOutcome(await client.executeCall(account, buildCall(request.runtime, request))),

  async sequence({ runtime, calls }: Request): Promise<object> {
    const results = await client.executeSequence(
      account,
      calls.map((call) => buildCall(runtime, call)),
    );
    const outcomes = results.map((result) => {
      if (result.status === "rejected") throw result.reason;
      return describeOutcome(result.value);
    });
    return { outcomes };
  },

  async fetch({ runtime, transaction_id }: Request): Promise<object> {
    const result = await client.fetchReceipt(account, { runtime, transactionId: transaction_id });
    return { ...describeOutcome(result), receipt: result.encodeReceipt() };
  },

  verify: async ({ receipt }: Request): Promise<object> =>
    describeOutcome(await verifyReceipt(clientOptions.genesis, receipt)),
  get: (request: Request): Promise<object> => client.readKey(account, request),
  list: (request: Request): Promise<object> => client.readPrefix(account, request),
  cursor: async ({ runtime }: Request): Promise<object> => ({ cursor: await client.getLatestCursor(runtime) }),

  async events(request: Request): Promise<object> {
    const events = [];
    for await (const batch of client.followEventBatches(account, request)) {
      events.push(...batch.events.map((event) => ({ ...event, transaction_id: event.transactionId })));
      if (batch.caughtUp) return { events, cursor: batch.cursor };
    }
    throw new Error("the stream has ended");
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const request = parseJson(line) as unknown as Request;
  const describeFailure = (error: Error) => ({ failure: classifyFailure(error), message: error.message });
  console.log(stringifyJson(await operations[request.operation](request).catch(describeFailure)));
}
