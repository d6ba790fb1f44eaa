import assert from "node:assert/strict";
import { test } from "node:test";
import { hasRefusalCode, RefusalError } from "../src/errors.js";
import { Account, Client, NotSentError } from "../src/index.js";
import { Ledger } from "../src/ledger.js";
import { type Exchange, Network } from "../src/network.js";
import * as pb from "../src/schema.js";
import { Signer } from "../src/signer.js";
import { genesisText } from "./vectors.js";

test("executeSequence gets the first outcomes of its keys from a retired runtime", async (context) => {
  // The runtime is retired, and its hosts prove that the key has executed with the same call.
  const firstResult = { transactionId: "cd".repeat(32) };
  const signCall = context.mock.method(Signer.prototype, "signCall");
  const descriptor = { retired: true, engineVersion: 3 };
  context.mock.method(Ledger.prototype, "findRoute", async () => ({ descriptor, tipRound: 1n }));
  context.mock.method(Network.prototype, "runExchange", async (_: unknown, exchange: Exchange<unknown>) => {
    const request = exchange.buildRequest({ isRetry: false });
    if (request?.case !== "receipt") throw new RefusalError("host", { code: pb.RefusalCode.RETIRED, message: "" });
    if (request.value.transactionId) return firstResult;
    const transaction = await signCall.mock.calls[0]?.result;
    return { callHash: transaction?.body.idempotencyKey?.callHash, transactionId: new Uint8Array(32).fill(0xcd) };
  });
  const client = await Client.create({ genesis: genesisText, relayUrl: "http://relay.invalid" });
  const account = await Account.fromSeed("ab".repeat(32));
  const call = { runtime: "kv", method: "put", args: {}, idempotencyKey: "a" };
  assert.deepEqual(await client.executeCall(account, call), { ...firstResult, replayed: true });

  const replayed = { status: "fulfilled", value: { ...firstResult, replayed: true } };
  const keyless = { ...call, idempotencyKey: undefined };
  const [first, second, third] = await client.executeSequence(account, [call, keyless, call]);
  assert.deepEqual([first, third], [replayed, replayed]);
  const isNotSent = (error: unknown) => error instanceof NotSentError && hasRefusalCode(error.cause, "retired");
  assert.ok(second?.status === "rejected" && isNotSent(second.reason));
  await assert.rejects(client.executeSequence(account, [keyless]), isNotSent);

  // The retirement follows the sequence's check of the ledger.
  descriptor.retired = false;
  assert.deepEqual(await client.executeSequence(account, [call]), [replayed]);
});
