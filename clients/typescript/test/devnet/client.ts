import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Account, Client, NotExecutedError, UnknownOutcomeError, verifyReceipt } from "../../src/index.js";
import { account, buildCursor, buildIncrement, client, clientOptions } from "./environment.js";

/** Passes the compute nodes' responses through `alterBody`. */
function interceptResponses(context: TestContext, alterBody: (body: ArrayBuffer) => ArrayBuffer): void {
  const fetchResponse = fetch;
  context.mock.method(globalThis, "fetch", async (url: string, options: RequestInit) => {
    const response = await fetchResponse(url, options);
    return url.includes("RuntimeService") ? new Response(alterBody(await response.arrayBuffer()), response) : response;
  });
}

test("concurrent transactions execute once, and a scan returns them all from one round", async () => {
  const keys = Array.from({ length: 2100 }, (_, index) => `bulk/${index}`).sort();
  await Promise.all(keys.map((key) => client.executeCall(account, buildIncrement(key))));
  const query = { runtime: "kv", prefix: "bulk/" };
  const entries = [];
  for await (const page of client.scanPrefix(account, query)) {
    if (entries.length === 0) await client.executeCall(account, buildIncrement("bulk/added"));
    entries.push(...page.entries);
  }
  assert.deepEqual(
    entries,
    keys.map((key) => ({ key, value: 1 })),
  );
  assert.deepEqual(
    (await client.readPrefix(account, { ...query, after: keys[4], limit: 2 })).entries,
    entries.slice(5, 7),
  );
  assert.deepEqual((await client.readPrefix(account, { ...query, after: "a", limit: 1 })).entries, entries.slice(0, 1));
  const whole = await client.readPrefix(account, query);
  assert.deepEqual([whole.entries.length, whole.complete], [keys.length + 1, true]);
  assert.equal((await client.readPrefix(account, { ...query, limit: 1500 })).complete, false);
  assert.deepEqual((await client.readPrefix(account, { ...query, after: "z" })).entries, []);
  assert.equal((await client.readKey(account, { runtime: "kv", key: "absent" })).value, undefined);
});

test("a transaction whose answer is lost executes once", async (context) => {
  const controller = new AbortController();
  interceptResponses(context, (body) => {
    controller.abort();
    return body;
  });
  const error = await client.executeCall(account, buildIncrement("lost"), controller.signal).catch((error) => error);
  assert(error instanceof UnknownOutcomeError);
  const { encodeReceipt, ...report } = await client.submitTransaction(error.transaction);
  assert.deepEqual([report.transactionId, report.result], [error.transactionId, { value: 1 }]);
  const fetched = await client.fetchReceipt(account, report);
  for (const receipt of [encodeReceipt(), fetched.encodeReceipt()])
    assert.deepEqual(await verifyReceipt(clientOptions.genesis, receipt), report);
});

test("a replayed outcome and a replayed read are rejected", async (context) => {
  let latest = new ArrayBuffer(0);
  const replays: ArrayBuffer[] = [];
  interceptResponses(context, (body) => {
    latest = body;
    return replays.pop() ?? body;
  });
  const query = { runtime: "kv", key: "replayed" };
  await client.executeCall(account, buildIncrement(query.key));
  const oldOutcome = latest;
  await client.readKey(account, query);
  const oldRead = latest;

  replays.push(oldOutcome);
  assert.deepEqual((await client.executeCall(account, buildIncrement(query.key))).result, { value: 2 });
  replays.push(oldRead);
  assert.equal((await client.readKey(account, query)).value, 2);
  assert.equal(replays.length, 0);
});

test("an expired transaction gets a proof of non-execution", async () => {
  const signer = await Client.create({ ...clientOptions, transactionLifetimeMs: 1 });
  const transaction = await signer.signTransaction(account, buildIncrement("expired"));
  await setTimeout(5);
  await assert.rejects(client.submitTransaction(transaction), NotExecutedError);
});

test("an account without a role gets a receipt but cannot read", async () => {
  const outsider = await Account.fromSeed("01".repeat(32));
  assert.equal((await client.executeCall(outsider, buildIncrement("k"))).error, "forbidden");
  await assert.rejects(client.readKey(outsider, { runtime: "kv", key: "k" }), {
    name: "RefusalError",
    code: "forbidden",
  });
  await assert.rejects(
    client.executeCall(account, { ...buildIncrement("k"), runtime: "KV" }),
    /runtime=KV is not in the registry/,
  );
});

test("events resume from each cursor, in order, and wait for new rounds", async () => {
  const depositAmount = (amount: number) =>
    client.executeCall(account, {
      runtime: "claims",
      method: "deposit",
      args: { deposit: `e${amount}`, party: "fund", amount },
    });
  const earlier = await Promise.all([1, 2, 3].map(depositAmount));
  earlier.sort((left, right) => left.round - right.round || left.index - right.index);
  let cursor = await buildCursor("claims", earlier[0]?.round);
  const readNextId = async () => {
    const { value } = await client.followEvents(account, { runtime: "claims", cursor }).next();
    cursor = value.cursor;
    return value.transactionId;
  };
  for (const { transactionId } of earlier) assert.equal(await readNextId(), transactionId);
  // The delay exceeds a node's wait, so the consumer also gets an answer without outcomes.
  const [nextId, later] = await Promise.all([readNextId(), setTimeout(1500, 4).then(depositAmount)]);
  assert.equal(nextId, later.transactionId);
});

test("queued calls sign the arguments that they were given", async () => {
  const serial = await Client.create({ ...clientOptions, maxConcurrency: 2 });
  const call = buildIncrement("");
  const keys = ["reused/a", "reused/b", "reused/c", "reused/d", "reused/e"];
  await Promise.all(
    keys.map((key) => {
      call.args.key = key;
      return serial.executeCall(account, call);
    }),
  );
  const query = { runtime: "kv", prefix: "reused/" };
  const pages = serial.scanPrefix(account, query);
  query.prefix = "other/";
  assert.deepEqual(
    (await pages.next()).value.entries,
    keys.map((key) => ({ key, value: 1 })),
  );
});

test("the cursor of a batch advances over rounds without events", async () => {
  const cursor = await client.getLatestCursor("kv");
  const { round } = await client.executeCall(account, buildIncrement("quiet"));
  for await (const batch of client.followEventBatches(account, { runtime: "kv", cursor })) {
    assert.deepEqual(batch.events, []);
    if (batch.caughtUp) return assert(Number.parseInt(batch.cursor, 10) > round, batch.cursor);
  }
});

test("a stored transaction with a used key names the first transaction", async () => {
  const call = { ...buildIncrement("stored"), idempotencyKey: "stored" };
  const { transactionId, round } = await client.executeCall(account, call);
  const repeated = await client.submitTransaction(await client.signTransaction(account, call));
  const { repetition, result } = await verifyReceipt(clientOptions.genesis, repeated.encodeReceipt());
  assert.deepEqual([repetition, result], [{ transactionId, round }, undefined]);
  const fetched = await client.fetchReceipt(account, { runtime: "kv", transactionId: repeated.transactionId });
  assert.deepEqual([fetched.transactionId, fetched.result, fetched.replayed], [transactionId, { value: 1 }, true]);
});
