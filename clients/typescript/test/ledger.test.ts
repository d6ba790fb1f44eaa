import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, fromJson, toBinary } from "@bufbuild/protobuf";
import { encodeReceipt, verifyReceipt } from "../src/files.js";
import { Ledger } from "../src/ledger.js";
import { primitives } from "../src/primitives.js";
import { Relay } from "../src/relay.js";
import * as pb from "../src/schema.js";
import { LightClient, UnknownValidatorsError } from "../src/verify/light-client.js";
import { verifyRound } from "../src/verify/round.js";
import { findVector, genesisText, published } from "./vectors.js";

test("concurrent calls fetch validator-set changes once, page by page, and receipts carry them", async (context) => {
  const receipt = fromJson(pb.ReceiptSchema, findVector("receipt", "two validator-set changes").receipt);
  let requestCount = 0;
  context.mock.method(globalThis, "fetch", async (_url: string, { body }: { body: Uint8Array }) => {
    const { input, output } = pb.LedgerService.method.getValidatorSetChanges;
    const { minHeight } = fromBinary(input, body);
    const remaining = receipt.validatorSetChanges.filter(({ block }) => (block?.header?.height ?? 0n) >= minHeight);
    // The first validator skips a change.
    const changes = requestCount++ === 0 ? remaining.slice(1) : remaining.slice(0, 1);
    return new Response(toBinary(output, create(output, { changes })));
  });
  const genesis = fromJson(pb.GenesisSchema, published.genesis);
  const lightClient = await LightClient.create(primitives, genesis);
  const ledger = new Ledger(new Relay("http://relay.invalid", undefined), lightClient, genesis, 10_000);
  const verifyProof = () =>
    ledger.verifyWithChanges(new AbortController().signal, () => verifyRound(lightClient, receipt.round));

  const [round] = await Promise.all([verifyProof(), verifyProof()]);
  assert.equal(requestCount, 3);
  const proven = create(pb.ProvenOutcomeSchema, { outcome: receipt.outcome, path: receipt.outcomePath });
  const report = await verifyReceipt(genesisText, encodeReceipt(lightClient, round, proven));
  assert.equal(BigInt(report.round), round.input.round);
});

test("retired validators cannot sign a block above or after their change", async () => {
  const { validatorSetChanges: changes } = fromJson(
    pb.ReceiptSchema,
    findVector("receipt", "two validator-set changes").receipt,
  );
  const acceptingPrimitives = { ...primitives, isSignatureValid: async () => true };
  const lightClient = await LightClient.create(acceptingPrimitives, fromJson(pb.GenesisSchema, published.genesis));
  await lightClient.addChanges(changes);
  const block = structuredClone(changes[0]?.block);
  assert(block?.header);
  await lightClient.verifyBlock(block);
  block.header.timeUnixNs++;
  await assert.rejects(lightClient.verifyBlock(block), /validators that retired/);
  block.header.height++;
  await assert.rejects(lightClient.verifyBlock(block), UnknownValidatorsError);
});
