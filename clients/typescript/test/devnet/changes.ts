import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { type ChangeBatch, type ChangeQuery, Client } from "../../src/index.js";
import * as pb from "../../src/schema.js";
import { account, client, clientOptions } from "./environment.js";
import { interceptMethod } from "./interception.js";

const { call } = pb.RuntimeService.method;
const callKv = (method: string, args: Record<string, string | number>) =>
  client.executeCall(account, { runtime: "kv", method, args });

async function readBatch(query: ChangeQuery, signal?: AbortSignal, reader = client): Promise<ChangeBatch> {
  return (await reader.followChanges(account, query, signal).next()).value as ChangeBatch;
}

function applyBatch(rows: Map<string, unknown>, { sets }: ChangeBatch): void {
  for (const change of sets.flatMap(({ changes }) => changes)) {
    if (change.deleted) rows.delete(change.key);
    else rows.set(change.key, change.value);
  }
}

async function readRows(runtime: string, prefix: string): Promise<Map<string, unknown>> {
  const { entries } = await client.readPrefix(account, { runtime, prefix });
  return new Map(entries.map(({ key, value }) => [key, value]));
}

await Promise.all(
  Array.from({ length: 80 }, (_, index) => callKv("put", { key: `m${index}`, value: "x".repeat(60_000) })),
);

test("a snapshot resumes from each cursor while rows change", async () => {
  const rows = new Map<string, unknown>();
  let batch = await readBatch({ runtime: "kv" });
  let pageCount = 1;
  for (applyBatch(rows, batch); !batch.caughtUp; pageCount++) {
    await Promise.all([
      ...["a", "z"].map((key) => callKv("put", { key, value: pageCount })),
      ...[10, 70].map((index) => callKv("delete", { key: `m${index + pageCount}` })),
    ]);
    batch = await readBatch({ runtime: "kv", cursor: batch.cursor });
    applyBatch(rows, batch);
    assert.equal(rows.has("z"), batch.complete);
  }
  assert.equal(pageCount, 3);
  assert.deepEqual(rows, await readRows("kv", ""));
});

test("the changes of all rounds give the state, and the command line accepts their cursor", async () => {
  const rows = new Map<string, unknown>();
  let cursor = "";
  for await (const batch of client.followChanges(account, { runtime: "kv", afterRound: 0 })) {
    applyBatch(rows, batch);
    cursor = batch.cursor;
    if (batch.caughtUp) break;
  }
  assert.deepEqual(rows, await readRows("kv", ""));
  await callKv("delete", { key: "a" });
  assert.match(execFileSync("maren", ["changes", "kv", "--cursor", cursor], { encoding: "utf8" }), /^{"type":"delete"/);
});

/** Each alters a page with several rounds and rows of a snapshot. */
const ALTERATIONS: Record<string, [(page: pb.ChangePage) => unknown, RegExp]> = {
  "omitted writes": [({ chunks }) => chunks.map((chunk) => (chunk.data = new Uint8Array())), /write_log_hash/],
  "reordered rounds": [({ chunks }) => chunks.reverse(), /write_log_hash/],
  "an omitted round": [({ chunks }) => chunks.pop(), /is not full/],
  "an invented round": [({ chunks }) => chunks.push(...chunks), /beyond the end/],
  "a forged header": [({ headers }) => headers[0]?.output?.writeLogHash.fill(0), /is not the parent/],
  "an omitted row": [({ rows }) => rows?.rows.shift(), /row|proof|trie/],
  "withheld rows": [(page) => (page.rows = undefined), /proof/],
};

for (const [name, [alterPage, expectedError]] of Object.entries(ALTERATIONS)) {
  test(`a page of changes with ${name} is rejected`, async (context) => {
    const { cursor } = await readBatch({ runtime: "kv" });
    for (const value of [1, 2]) await callKv("put", { key: "a", value });
    const controller = new AbortController();
    let attemptCount = 0;
    interceptMethod(context, call, async ({ forwardRequest }) => {
      if (++attemptCount === 3) controller.abort();
      const response = await forwardRequest();
      if (response.kind.case === "changes") alterPage(response.kind.value.page as pb.ChangePage);
      return response;
    });
    await assert.rejects(readBatch({ runtime: "kv", cursor }, controller.signal), expectedError);
  });
}

test("a scoped stream has only its rows, and rejects an altered answer", async (context) => {
  const deposit = (id: string) =>
    client.executeCall(account, { runtime: "claims", method: "deposit", args: { deposit: id, party: id, amount: 1 } });
  await deposit("before");
  const rows = new Map<string, unknown>();
  const snapshot = await readBatch({ runtime: "claims" });
  applyBatch(rows, snapshot);
  await deposit("after");
  let liarCount = 0;
  interceptMethod(context, call, async ({ forwardRequest }) => {
    const response = await forwardRequest();
    if (response.kind.case !== "attested" || liarCount++ > 0) return response;
    const answer = fromBinary(pb.ScopedAnswerSchema, response.kind.value.answer);
    for (const chunk of answer.changes?.page?.chunks ?? []) chunk.data = new Uint8Array();
    response.kind.value.answer = toBinary(pb.ScopedAnswerSchema, answer);
    return response;
  });
  applyBatch(rows, await readBatch({ runtime: "claims", cursor: snapshot.cursor }));
  assert(liarCount > 1);
  const tables = await Promise.all(["balance/", "deposit/", "total"].map((prefix) => readRows("claims", prefix)));
  assert.deepEqual(rows, new Map(tables.flatMap((table) => [...table])));
  // Without the ID of its scopes, the cursor is an auditor's.
  await assert.rejects(readBatch({ runtime: "claims", cursor: snapshot.cursor.slice(0, -16) }), /other rows/);
});

test("an unusable cursor fails with its cause", async (context) => {
  const { cursor, round } = await readBatch({ runtime: "kv" });
  const [, headerId = ""] = cursor.split(".");
  for (const [query, expectedError] of [
    [{ runtime: "kv", cursor: "" }, /does not have the form/],
    [{ runtime: "claims", cursor }, /another network or runtime/],
    [{ runtime: "kv", cursor: cursor.replace(headerId, "1".repeat(16)) }, /another header/],
    [{ runtime: "kv", afterRound: round + 1_000_000 }, /beyond the newest round/],
  ] as const)
    await assert.rejects(readBatch(query), expectedError);
  const refusal = { case: "refusal" as const, value: { code: pb.RefusalCode.PRUNED } };
  interceptMethod(context, call, async () => ({ kind: refusal }));
  const reader = await Client.create(clientOptions);
  await assert.rejects(readBatch({ runtime: "kv", cursor }, undefined, reader), { name: "CursorExpiredError" });
});
