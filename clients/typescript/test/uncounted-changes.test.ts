import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromJson } from "@bufbuild/protobuf";
import { primitives } from "../src/primitives.js";
import type { Relay } from "../src/relay.js";
import * as pb from "../src/schema.js";
import { ChangeFetcher } from "../src/validator-changes.js";
import { LightClient } from "../src/verify/light-client.js";
import { getChangeHeight } from "../src/verify/set-history.js";
import { findVector, published } from "./vectors.js";

test("one validator cannot hide the changes of protocol 1", async (context) => {
  // The survey's timeout must not depend on the machine's load.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const receipt = fromJson(pb.ReceiptSchema, findVector("receipt", "two validator-set changes").receipt);
  const height = 1000n;
  const callMethod = async (validator: string, _method: unknown, { minHeight = 0n }) => ({
    block: { header: { height } },
    changes: receipt.validatorSetChanges.filter(
      (change) => validator !== "liar" && getChangeHeight(change) >= minHeight,
    ),
  });
  const lightClient = await LightClient.create(primitives, fromJson(pb.GenesisSchema, published.genesis));
  const fetcher = new ChangeFetcher({ callMethod } as unknown as Relay, lightClient);
  const summary = create(pb.LedgerSummarySchema, { registryVersion: 1n, validators: ["liar", "a", "b", "c"] });
  await fetcher.completeChanges("liar", height, summary, new AbortController().signal);
  assert.equal(lightClient.changeCount, 2);
});
