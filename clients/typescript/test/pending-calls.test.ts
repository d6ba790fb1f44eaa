import assert from "node:assert/strict";
import { test } from "node:test";
import { fromJson } from "@bufbuild/protobuf";
import { Account, Client, UnknownOutcomeError } from "../src/index.js";
import { Ledger } from "../src/ledger.js";
import { Network } from "../src/network.js";
import { primitives } from "../src/primitives.js";
import { Relay } from "../src/relay.js";
import { Router } from "../src/router.js";
import * as pb from "../src/schema.js";
import { Semaphore, waitForDelay } from "../src/tasks.js";
import { LightClient } from "../src/verify/light-client.js";
import { genesisText, published } from "./vectors.js";

const genesis = fromJson(pb.GenesisSchema, published.genesis);
const createRelay = () => new Relay("http://relay.invalid", undefined);

test("a pending exchange sends nothing to a node that has left the registry", async (context) => {
  const relay = createRelay();
  const network = new Network(relay, await LightClient.create(primitives, genesis), genesis, 10_000);
  const router = new Router();
  let hosts = [{ name: "removed", operator: "a" }];
  context.mock.method(network.ledger, "findRoute", async () => {
    router.setNodes(hosts);
    return { router, hosts };
  });
  const controller = new AbortController();
  const askedNodes: string[] = [];
  context.mock.method(relay, "callMethod", async (node: string) => {
    hosts = [{ name: "added", operator: "b" }];
    if (askedNodes.push(node) === 2) controller.abort();
    throw new Error("no quorum");
  });
  await assert.rejects(
    network.runExchange(controller.signal, {
      runtime: "kv",
      buildRequest: () => ({ case: "read", value: {} }),
      verifyAnswer: async () => {},
    }),
  );
  assert.deepEqual(askedNodes, ["removed", "added"]);
});

test("each call that shares a refresh of the registry names its last failure", async (context) => {
  const relay = createRelay();
  const ledger = new Ledger(relay, await LightClient.create(primitives, genesis), genesis, 10_000);
  const controller = new AbortController();
  let requestCount = 0;
  context.mock.method(relay, "callMethod", async () => {
    if (++requestCount === 2) controller.abort();
    throw new Error("clock skew");
  });
  const findRoute = () => assert.rejects(ledger.findRoute("kv", controller.signal), /clock skew/);
  await Promise.all([findRoute(), findRoute(), findRoute()]);
});

test("a call that waits for a slot ends when its signal aborts", { timeout: 20_000 }, async (context) => {
  context.mock.method(globalThis, "fetch", () => Promise.reject(new Error("unreachable")));
  const client = await Client.create({ genesis: genesisText, relayUrl: "http://relay.invalid", maxConcurrency: 1 });
  const account = await Account.fromSeed("ab".repeat(32));
  const call = { runtime: "kv", method: "put", args: {} };
  const [running, waiting] = [new AbortController(), new AbortController()];
  context.after(() => running.abort());
  const runningCall = assert.rejects(client.executeCall(account, call, running.signal), UnknownOutcomeError);
  const waitingCall = assert.rejects(client.executeCall(account, call, waiting.signal), UnknownOutcomeError);
  await waitForDelay(10);
  waiting.abort();
  await waitingCall;
  running.abort();
  await runningCall;
});

test("an aborted wait neither takes nor frees a slot", async () => {
  const slots = new Semaphore(1);
  assert(await slots.acquireSlot(undefined));
  const controller = new AbortController();
  const waits = [slots.acquireSlot(controller.signal), slots.acquireSlot(undefined)];
  controller.abort();
  slots.releaseSlot();
  assert.deepEqual(await Promise.all(waits), [false, true]);
  assert(!(await slots.acquireSlot(controller.signal)));
  slots.releaseSlot();
  assert(await slots.acquireSlot(controller.signal));
});
