import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, fromJson, toBinary } from "@bufbuild/protobuf";
import { VerificationError, verifyReceipt } from "../src/index.js";
import { Ledger } from "../src/ledger.js";
import { primitives } from "../src/primitives.js";
import { Relay } from "../src/relay.js";
import * as pb from "../src/schema.js";
import { LightClient } from "../src/verify/light-client.js";
import { getChangeHeight } from "../src/verify/set-history.js";
import { readVectors } from "./vectors.js";

const published = readVectors("verify/testdata/recovery.json");
const selectChanges = (names: string[] = []) => names.map((name) => published.changes[name]);
const decodeChanges = (...names: string[]) =>
  selectChanges(names).map((change) => fromJson(pb.ValidatorSetChangeSchema, change));
const createLightClient = () => LightClient.create(primitives, fromJson(pb.GenesisSchema, published.genesis));
const decodeBlock = (receipt: string) => fromJson(pb.ReceiptSchema, published.receipts[receipt]).round?.block;

for (const { name, anchor, receipt, changes, valid } of published.vectors) {
  test(`recovery: ${name}`, async () => {
    const genesis = { ...published.genesis, trusted_changes: selectChanges(anchor) };
    const file = { ...published.receipts[receipt], validator_set_changes: selectChanges(changes) };
    const report = verifyReceipt(JSON.stringify(genesis), JSON.stringify(file));
    await (valid ? report : assert.rejects(report, VerificationError));
  });
}

test("a client refuses a recovery that discards a block which it has verified", async () => {
  for (const lost of ["above the base", "rival of the base"]) {
    const lightClient = await createLightClient();
    if (lost === "above the base") await lightClient.addChanges(decodeChanges("superseded"));
    await lightClient.verifyBlock(decodeBlock(lost));
    await assert.rejects(lightClient.addChanges(decodeChanges("recovery")), /a recovery discards the verified block/);
  }
});

test("a client fetches the recovery that supersedes its latest change", async (context) => {
  context.mock.method(globalThis, "fetch", async (_url: string, { body }: { body: Uint8Array }) => {
    const { input, output } = pb.LedgerService.method.getValidatorSetChanges;
    const changes = decodeChanges("recovery").filter(
      (change) => getChangeHeight(change) >= fromBinary(input, body).minHeight,
    );
    return new Response(toBinary(output, create(output, { changes })));
  });
  const lightClient = await createLightClient();
  await lightClient.addChanges(decodeChanges("superseded"));
  await lightClient.verifyBlock(decodeBlock("committed base"));
  const genesis = fromJson(pb.GenesisSchema, published.genesis);
  const ledger = new Ledger(new Relay("http://relay.invalid", undefined), lightClient, genesis, 10_000);
  await ledger.verifyWithChanges(new AbortController().signal, () =>
    lightClient.verifyBlock(decodeBlock("after the base")),
  );
  assert.deepEqual(lightClient.listChangesBelow(2n ** 63n), decodeChanges("recovery"));
});
