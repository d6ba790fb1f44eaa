import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, fromJson } from "@bufbuild/protobuf";
import { primitives } from "../src/primitives.js";
import type { Relay } from "../src/relay.js";
import * as pb from "../src/schema.js";
import { ChangeFetcher } from "../src/validator-changes.js";
import { LightClient } from "../src/verify/light-client.js";
import { getChangeHeight } from "../src/verify/set-history.js";
import { findVector, published } from "./vectors.js";

const height = 1000n;
const summary = create(pb.LedgerSummarySchema, { registryVersion: 1n, validators: ["liar", "a", "b", "c"] });

/** Every validator but the liar answers after `waitForAnswer`. */
async function createFetcher(waitForAnswer: (signal: AbortSignal) => Promise<void>) {
  const receipt = fromJson(pb.ReceiptSchema, findVector("receipt", "two validator-set changes").receipt);
  const callMethod = async (validator: string, _method: unknown, { minHeight = 0n }, signal: AbortSignal) => {
    const block = { header: { height } };
    if (validator === "liar") return { block, changes: [] };
    await waitForAnswer(signal);
    return { block, changes: receipt.validatorSetChanges.filter((change) => getChangeHeight(change) >= minHeight) };
  };
  const lightClient = await LightClient.create(primitives, fromJson(pb.GenesisSchema, published.genesis));
  return { lightClient, fetcher: new ChangeFetcher({ callMethod } as unknown as Relay, lightClient) };
}

test("one validator cannot hide the changes of protocol 1", async (context) => {
  // The survey's timeout must not depend on the machine's load.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { lightClient, fetcher } = await createFetcher(async () => {});
  await fetcher.completeUncountedChanges(height, summary, new AbortController().signal);
  assert.equal(lightClient.changeCount, 2);
});

test("a survey of the changes fails at its timeout, which then doubles", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const honestAnswers = new EventTarget();
  let isDelayed = true;
  const { lightClient, fetcher } = await createFetcher(async (signal) => {
    if (isDelayed) await once(honestAnswers, "ready", { signal });
  });
  const { signal } = new AbortController();
  const expired = fetcher.completeUncountedChanges(height, summary, signal);
  await setImmediate();
  context.mock.timers.tick(3000);
  await assert.rejects(expired, /answer_count=1 of validator_count=4/);

  const repeated = fetcher.completeUncountedChanges(height, summary, signal);
  await setImmediate();
  context.mock.timers.tick(3000);
  isDelayed = false;
  honestAnswers.dispatchEvent(new Event("ready"));
  await repeated;
  assert.equal(lightClient.changeCount, 2);
});
