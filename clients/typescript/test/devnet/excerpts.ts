// In this network, compute-0 and compute-4 belong to one operator, and each other host is its operator's only one.
// compute-1 and compute-0 hold the seats of kv.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "../../src/index.js";
import * as pb from "../../src/schema.js";
import { account, buildIncrement, clientOptions } from "./environment.js";
import { interceptMethod } from "./interception.js";

const { call, readRouting } = pb.RuntimeService.method;
const createClient = () => Client.create({ ...clientOptions, maxStalenessMs: 60_000 });

function omitNode({ nodes, rows }: pb.RegistryExcerpt, node: string): void {
  const index = nodes.indexOf(node);
  assert(index >= 0 && rows);
  rows.pages.splice(rows.pages.length - nodes.length + index, 1);
  nodes.splice(index, 1);
}

/** Returns counters that grow until the test ends. */
function alterExcerpts(context: TestContext, alterExcerpt: (excerpt: pb.RegistryExcerpt) => void) {
  const counts = { excerptCount: 0, registryCount: 0, validatorCallCount: 0 };
  interceptMethod(context, readRouting, async ({ forwardRequest }) => {
    const response = await forwardRequest();
    response.excerpts.forEach(alterExcerpt);
    counts.excerptCount += response.excerpts.length;
    if (response.registry) counts.registryCount++;
    return response;
  });
  interceptMethod(context, pb.LedgerService.method.readLedger, ({ forwardRequest }) => {
    counts.validatorCallCount++;
    return forwardRequest();
  });
  return counts;
}

test("a client starts from an excerpt, and keeps it while the registry is unchanged", async (context) => {
  const counts = alterExcerpts(context, () => {});
  const client = await createClient();
  await client.executeCall(account, buildIncrement("k"));
  const { excerptCount } = counts;
  await client.getLatestCursor("kv");
  assert(excerptCount > 0);
  assert.deepEqual(counts, { excerptCount, registryCount: 0, validatorCallCount: 0 });
});

for (const [fault, alterExcerpt] of Object.entries<(excerpt: pb.RegistryExcerpt) => void>({
  "without a seat": (excerpt) => omitNode(excerpt, "compute-0"),
  "without an operator": (excerpt) => omitNode(excerpt, "compute-2"),
  "with a missing row": ({ rows }) => rows?.pages.at(-1)?.rows.pop(),
})) {
  test(`an excerpt ${fault} is rejected`, async (context) => {
    const counts = alterExcerpts(context, alterExcerpt);
    await (await createClient()).executeCall(account, buildIncrement("k"));
    assert(counts.excerptCount > 0 && counts.validatorCallCount > 0);
  });
}

test("a host cannot hide the only node with a receipt", async (context) => {
  const counts = alterExcerpts(context, (excerpt) => omitNode(excerpt, "compute-4"));
  const client = await createClient();
  const { transactionId } = await client.executeCall(account, buildIncrement("k"));
  assert.equal(counts.registryCount + counts.validatorCallCount, 0);
  interceptMethod(context, call, async ({ node, forwardRequest }) =>
    node === "compute-4"
      ? forwardRequest()
      : { kind: { case: "refusal" as const, value: { code: pb.RefusalCode.PRUNED } } },
  );
  assert.equal((await client.fetchReceipt(account, { runtime: "kv", transactionId })).transactionId, transactionId);
});
