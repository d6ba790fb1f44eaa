import assert from "node:assert/strict";
import { test } from "node:test";
import { hasRefusalCode, RefusalError } from "../src/errors.js";
import { Account, Client, NotSentError } from "../src/index.js";
import { Ledger } from "../src/ledger.js";
import { type Exchange, Network } from "../src/network.js";
import * as pb from "../src/schema.js";
import { Signer } from "../src/signer.js";
import { genesisText } from "./vectors.js";

test("open bug: executeSequence gets retired instead of the first outcomes of its keys", async (context) => {
  // The runtime is retired, and its hosts prove that the key has executed with the same call.
  const firstResult = { transactionId: "cd".repeat(32) };
  const signCall = context.mock.method(Signer.prototype, "signCall");
  context.mock.method(Ledger.prototype, "findRoute", async () => ({ descriptor: { retired: true }, tipRound: 1n }));
  context.mock.method(Network.prototype, "runExchange", async (_: unknown, exchange: Exchange<unknown>) => {
    const request = exchange.buildRequest({ isRetry: false });
    if (request?.case !== "receipt") throw new RefusalError("host", { code: pb.RefusalCode.RETIRED, message: "" });
    if (request.value.transactionId) return firstResult;
    const transaction = await signCall.mock.calls.at(-1)?.result;
    return { callHash: transaction?.body.idempotencyKey?.callHash, transactionId: new Uint8Array(32).fill(0xcd) };
  });
  const client = await Client.create({ genesis: genesisText, relayUrl: "http://relay.invalid" });
  const account = await Account.fromSeed("ab".repeat(32));
  const call = { runtime: "kv", method: "put", args: {}, idempotencyKey: "a" };
  assert.deepEqual(await client.executeCall(account, call), { ...firstResult, replayed: true });

  await assert.rejects(
    client.executeSequence(account, [call]),
    (error) => error instanceof NotSentError && hasRefusalCode(error.cause, "retired"),
    "bug=operator2-7 no longer shows: require the first outcome in this test, and delete the README's known issue",
  );
});
