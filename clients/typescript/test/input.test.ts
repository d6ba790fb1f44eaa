import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, type Call, Client, type ClientOptions, verifyReceipt } from "../src/index.js";
import { genesisText, published } from "./vectors.js";

const SEED = "ab".repeat(32);
const account = await Account.fromSeed(SEED);
const createClient = (options: Partial<ClientOptions>) =>
  Client.create({ genesis: genesisText, relayUrl: "http://relay.invalid", ...options });

test("a seed may have upper case and a line ending", async () => {
  assert.equal((await Account.fromSeed(`${SEED.toUpperCase()}\r\n`)).publicKey, account.publicKey);
  await assert.rejects(Account.fromSeed(SEED.slice(1)), { message: "seed must be 64 hexadecimal digits" });
});

test("errors name the invalid option or file", async () => {
  await assert.rejects(createClient({ genesis: "genesis.json" }), /decode genesis/);
  await assert.rejects(createClient({ genesis: "{}" }), /format_version=0/);
  await assert.rejects(createClient({ relayUrl: "localhost:8471" }), /relayUrl=localhost:8471/);
  await assert.rejects(createClient({ maxConcurrency: 0 }), /maxConcurrency=0/);
  await assert.rejects(verifyReceipt(genesisText, "[]"), /decode receipt/);
});

test("a genesis needs the signatures of all founders", async () => {
  const createWith = (fields: object) => createClient({ genesis: JSON.stringify({ ...published.genesis, ...fields }) });
  await assert.rejects(createWith({ operator_signatures: [] }), /is a draft with signature_count=0/);
  const forged = published.genesis.operators.map(() => btoa("x".repeat(64)));
  await assert.rejects(createWith({ operator_signatures: forged }), /has not signed this genesis/);
  await createWith({ operator_signatures: [], protocol_version: 0, chain_id: "devnet-abcdefgh23" });
});

test("an invalid call is not signed", async () => {
  const client = await createClient({});
  const signCall = (call: Partial<Call>) =>
    client.signTransaction(account, { runtime: "kv", method: "put", args: {}, ...call });
  await assert.rejects(signCall({ args: { amount: Number.NaN } }), /amount=NaN/);
  await assert.rejects(signCall({ args: { amount: 2 ** 53 } }), /amount=9007199254740992 .* pass a bigint/);
  await assert.rejects(signCall({ method: "\ud800" }), /method must be/);
  await assert.rejects(signCall({ idempotencyKey: "" }), /idempotencyKey must not be empty/);
  await assert.rejects(signCall({ idempotencyKey: "k", firstAttempt: new Date("") }), /firstAttempt=Invalid Date/);
  await assert.rejects(signCall({ idempotencyKey: "k", firstAttempt: new Date(2 ** 50) }), /first_attempt_unix_ms=/);
  await assert.rejects(signCall({ args: undefined }), /must be a JSON object/);
  await assert.rejects(signCall({ args: { value: "x".repeat(1 << 20) } }), /transaction_bytes=/);
  await assert.rejects(signCall({ target: "alice" }), /target must be/);
});

test("a wrong token fails without waiting for the timeout", async (context) => {
  context.mock.method(globalThis, "fetch", async () => new Response("wrong token", { status: 401 }));
  const client = await createClient({ token: "wrong" });
  await assert.rejects(client.readKey(account, { runtime: "kv", key: "k" }), { name: "RelayError", status: 401 });
});
