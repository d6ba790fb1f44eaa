import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { Client, verifyReceipt } from "../../src/index.js";
import * as pb from "../../src/schema.js";
import { account, client, clientOptions } from "./environment.js";
import { interceptMethod } from "./interception.js";

const { call } = pb.RuntimeService.method;
const query = { runtime: "claims", key: "balance/scoped" };
await client.executeCall(account, {
  runtime: "claims",
  method: "deposit",
  args: { deposit: "scoped", party: "scoped", amount: 7 },
});

test("a scoped account proves a call, a value and an absence, and no other row", async () => {
  const verifyFile = (text: string) => verifyReceipt(clientOptions.genesis, text);
  const args = { deposit: "proved", party: "proved", amount: 9 };
  const call = { runtime: "claims", method: "deposit", args, idempotencyKey: "proved" };
  const first = await client.executeCall(account, call);
  assert.equal((await verifyFile(first.encodeReceipt())).call, undefined);
  const proven = (await verifyFile(first.encodeReceipt({ includeCall: true }))).call;
  assert.deepEqual([proven?.method, JSON.parse(new TextDecoder().decode(proven?.args))], ["deposit", args]);
  const repetition = await client.executeCall(account, call);
  assert.throws(() => repetition.encodeReceipt({ includeCall: true }), /only the attempt that has signed/);

  const proveKey = async (key: string) =>
    (await verifyFile((await client.proveKey(account, { runtime: "claims", key })).encodeReceipt())).entry;
  const encodeText = (text: string) => new TextEncoder().encode(text);
  assert.deepEqual(await proveKey("balance/proved"), { key: encodeText("balance/proved"), value: encodeText("9") });
  assert.deepEqual(await proveKey("balance/absent"), { key: encodeText("balance/absent") });
  await assert.rejects(proveKey("undeclared"), { code: "forbidden" });
});

/** Each alters a genuine answer, or replaces it with that to an earlier query. */
const ALTERATIONS: Record<
  string,
  (attested: pb.AttestedAnswer, earlier: pb.AttestedAnswer) => Partial<pb.AttestedAnswer>
> = {
  "an omitted row": ({ answer }) => ({
    answer: toBinary(pb.ScopedAnswerSchema, { ...fromBinary(pb.ScopedAnswerSchema, answer), rows: [] }),
  }),
  "too few seats": ({ attestations }) => ({ attestations: attestations.slice(0, 2) }),
  "a repeated seat": ({ attestations }) => ({ attestations: attestations.flatMap(() => attestations.slice(0, 1)) }),
  "a later epoch": ({ epoch }) => ({ epoch: epoch + 1n }),
  "the signatures of an earlier query": (_, earlier) => earlier,
};

for (const [name, alterAnswer] of Object.entries(ALTERATIONS)) {
  test(`an attested answer with ${name} is rejected`, async (context) => {
    const controller = new AbortController();
    let earlier: pb.AttestedAnswer | undefined;
    let isFaulty = false;
    let alteredCount = 0;
    interceptMethod(context, call, async ({ forwardRequest }) => {
      const response = await forwardRequest();
      if (response.kind.case !== "attested") return response;
      earlier ??= response.kind.value;
      if (!isFaulty) return response;
      alteredCount++;
      if (alteredCount === 4) controller.abort();
      Object.assign(response.kind.value, alterAnswer(response.kind.value, earlier));
      return response;
    });
    assert.equal((await client.readKey(account, query)).value, 7);
    isFaulty = true;
    await assert.rejects(client.readKey(account, query, controller.signal), { name: "UnavailableError" });
  });
}

test("a client learns once that an account needs a signed query, for that runtime only", async (context) => {
  let forms = new Set<boolean>();
  interceptMethod(context, call, ({ request, forwardRequest }) => {
    forms.add(request.scopedQuery !== undefined);
    return forwardRequest();
  });
  const reader = await Client.create(clientOptions);
  const listForms = async (runtime: string) => {
    forms = new Set();
    await reader.readKey(account, { ...query, runtime });
    return [...forms];
  };
  assert.deepEqual(await listForms("claims"), [false, true]);
  assert.deepEqual(await listForms("claims"), [true]);
  assert.deepEqual(await listForms("kv"), [false]);
});

test("a scoped stream delivers every round below a gap", async (context) => {
  const rounds: number[] = [];
  for (const deposit of ["gap-1", "gap-2", "gap-3"]) {
    const args = { deposit, party: "gap", amount: 1 };
    rounds.push((await client.executeCall(account, { runtime: "claims", method: "deposit", args })).round);
  }
  const missingRound = BigInt(rounds[1] as number);
  // As on a real host, one missing round fails the whole page.
  interceptMethod(context, call, async ({ request: { scopedQuery }, forwardRequest }) => {
    const kind = scopedQuery && fromBinary(pb.ScopedQuerySchema, scopedQuery.body).kind;
    if (kind?.case !== "events") return forwardRequest();
    const { firstRound, lastRound } = kind.value;
    if (firstRound > missingRound || (lastRound || firstRound + 63n) < missingRound) return forwardRequest();
    return { kind: { case: "refusal" as const, value: { code: pb.RefusalCode.PRUNED, nextRound: missingRound + 1n } } };
  });
  for (const start of [{}, { cursor: "1.0.0" }]) {
    let nextRound = 0;
    const readBatches = async () => {
      for await (const batch of client.followEventBatches(account, { runtime: "claims", ...start })) {
        if (batch.caughtUp) return;
        nextRound = Number.parseInt(batch.cursor, 10);
      }
    };
    await assert.rejects(readBatches, { code: "pruned" });
    assert.equal(BigInt(nextRound), missingRound);
  }
});
