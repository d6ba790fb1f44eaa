import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Account,
  Client,
  KeyQuotaExceededError,
  KeyWindowExpiredError,
  NotSentError,
  UnknownOutcomeError,
  verifyReceipt,
} from "../src/index.js";
import { Ledger } from "../src/ledger.js";
import { Network } from "../src/network.js";
import { primitives } from "../src/primitives.js";
import type { Transaction } from "../src/signer.js";
import { Submitter } from "../src/submitter.js";
import { findVector, genesisText } from "./vectors.js";

const account = await Account.fromSeed("ab".repeat(32));
const options = { genesis: genesisText, relayUrl: "http://relay.invalid" };
const findRoute = async () => ({ descriptor: { engineVersion: 3 }, tipRound: 1n });
const keyless = { runtime: "kv", method: "put", args: {} };
const calls = [{ ...keyless, idempotencyKey: "a" }, keyless, keyless];

for (const maxConcurrency of [1, calls.length]) {
  test(`a refusal for the key quota stops a sequence with maxConcurrency=${maxConcurrency}`, async (context) => {
    context.mock.method(Ledger.prototype, "findRoute", findRoute);
    // The runtime answers once every slot is in use. It refuses the key, and each successor.
    const resolvers: (() => void)[] = [];
    context.mock.method(Submitter.prototype, "sendTransaction", async ({ body }: Transaction) => {
      await new Promise<void>((resolve) => {
        if (resolvers.push(resolve) >= maxConcurrency) for (const resolver of resolvers) resolver();
      });
      return body.idempotencyKey || body.predecessor ? { error: "key_quota_exceeded" } : { result: {} };
    });
    const client = await Client.create({ ...options, maxConcurrency });
    for (const [index, result] of (await client.executeSequence(account, calls)).entries()) {
      assert.ok(result.status === "rejected", `index=${index} has an outcome`);
      if (index >= maxConcurrency) assert.ok(result.reason instanceof NotSentError);
      else
        assert.ok(result.reason instanceof UnknownOutcomeError && result.reason.cause instanceof KeyQuotaExceededError);
    }
  });
}

for (const [error, expected] of [
  ["key_quota_exceeded", KeyQuotaExceededError],
  ["key_window_expired", KeyWindowExpiredError],
] as const) {
  test(`fetchReceipt returns no outcome for ${error}`, async (context) => {
    context.mock.method(Ledger.prototype, "findRoute", findRoute);
    context.mock.method(Network.prototype, "runExchange", async () => ({ error }));
    const client = await Client.create(options);
    await assert.rejects(client.fetchReceipt(account, { runtime: "kv", transactionId: "cd".repeat(32) }), expected);
  });

  test(`verifyReceipt returns no outcome for ${error}`, async (context) => {
    const { decodeMessage } = primitives;
    context.mock.method(primitives, "decodeMessage", (...[name, bytes]: Parameters<typeof decodeMessage>) => ({
      ...decodeMessage(name, bytes),
      ...(name === "Outcome" && { error }),
    }));
    const { receipt } = findVector("receipt", "inner leaf");
    await assert.rejects(verifyReceipt(genesisText, JSON.stringify(receipt)), expected);
  });
}
