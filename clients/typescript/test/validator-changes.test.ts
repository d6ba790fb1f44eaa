import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, fromJson, toBinary } from "@bufbuild/protobuf";
import { VerificationError, verifyReceipt } from "../src/index.js";
import { primitives } from "../src/primitives.js";
import { Relay } from "../src/relay.js";
import * as pb from "../src/schema.js";
import { ChangeFetcher } from "../src/validator-changes.js";
import { Chain } from "../src/verify/chain.js";
import { buildValidatorSet } from "../src/verify/comet.js";
import { LightClient } from "../src/verify/light-client.js";
import { ChangeGapError, getChangeHeight } from "../src/verify/set-history.js";
import { readVectors } from "./vectors.js";

const chain = new Chain("returning-set", { ...primitives, isSignatureValid: async () => true });
/** A set has one validator, whose key repeats the set's name. */
const getKey = (set: string) => new Uint8Array(32).fill(set.charCodeAt(0));
const hashSet = async (set: string) => (await buildValidatorSet(chain, [getKey(set)], 1n)).hash;

async function buildChange(from: string, to: string, height: bigint, timeUnixNs = height) {
  const header = {
    height,
    timeUnixNs,
    validatorsHash: await hashSet(from),
    nextValidatorsHash: await hashSet(to),
    otherFieldHashes: Array.from({ length: 7 }, () => new Uint8Array(32)),
  };
  const block = { header, partsHash: new Uint8Array(32), precommits: [{}] };
  return create(pb.ValidatorSetChangeSchema, { block, consensusKeys: [getKey(to)] });
}

function createLightClient(...trustedChanges: pb.ValidatorSetChange[]): Promise<LightClient> {
  const registration = create(pb.NodeRegistrationSchema, { validator: { consensusKey: getKey("A") } });
  const nodes = [{ body: toBinary(pb.NodeRegistrationSchema, registration) }];
  const genesis = create(pb.GenesisSchema, { formatVersion: 1, chainId: chain.id, nodes, trustedChanges });
  return LightClient.create(chain.primitives, genesis);
}

const listHeights = (lightClient: LightClient) => lightClient.listChangesBelow(100n).map(getChangeHeight);
const toB = await buildChange("A", "B", 10n);
const backToA = await buildChange("B", "A", 20n);
const toC = await buildChange("A", "C", 30n);

test("changes that skip a returning set agree with an anchor that has it", async () => {
  const lightClient = await createLightClient(toB, backToA);
  await lightClient.addChanges([toC]);
  assert.deepEqual(listHeights(lightClient), [10n, 20n, 30n]);
});

test("changes below a known one must lead to its signers, and precede it in time", async () => {
  const lightClient = await createLightClient(toC);
  await assert.rejects(lightClient.addChanges([toB]), ChangeGapError);
  await assert.rejects(lightClient.addChanges([await buildChange("A", "B", 30n)]), /conflicts/);
  await assert.rejects(lightClient.addChanges([toB, await buildChange("B", "A", 20n, 31n)]), /retired/);
  assert.deepEqual(listHeights(lightClient), [30n]);
  await lightClient.addChanges([toB, backToA]);
  assert.deepEqual(listHeights(lightClient), [10n, 20n, 30n]);
});

test("a validator cannot omit changes that the ledger counts", async (context) => {
  context.mock.method(globalThis, "fetch", async (url: string, { body }: { body: Uint8Array }) => {
    const { input, output } = pb.LedgerService.method.getValidatorSetChanges;
    const served = url.includes("/faulty/") ? [toC] : [toB, backToA, toC];
    const remaining = served.filter((change) => getChangeHeight(change) >= fromBinary(input, body).minHeight);
    return new Response(toBinary(output, create(output, { changes: remaining.slice(0, 1) })));
  });
  const lightClient = await createLightClient();
  const fetcher = new ChangeFetcher(new Relay("http://relay.invalid", undefined), lightClient);
  const summary = create(pb.LedgerSummarySchema, { protocolVersion: 2, validatorSetChangeCount: 3n });
  const { signal } = new AbortController();
  await assert.rejects(fetcher.completeChanges("faulty", 40n, summary, signal), /validator=faulty omits/);
  await fetcher.completeChanges("honest", 40n, summary, signal);
  assert.deepEqual(listHeights(lightClient), [10n, 20n, 30n]);
});

const published = readVectors("verify/testdata/validator_changes.json");
for (const { name, anchor, receipt, changes, valid, complete } of published.vectors) {
  test(`validator-set changes: ${name}`, async () => {
    const selectChanges = (indexes: number[]) => indexes.map((index) => published.changes[index]);
    const genesis = {
      ...published.genesis,
      operators: [],
      operator_signatures: [],
      trusted_changes: selectChanges(anchor),
    };
    const file = { ...published.receipts[receipt], validator_set_changes: selectChanges(changes) };
    const report = verifyReceipt(JSON.stringify(genesis), JSON.stringify(file));
    await (valid ? report : assert.rejects(report, VerificationError));

    const lightClient = await LightClient.create(primitives, fromJson(pb.GenesisSchema, genesis));
    await lightClient.addChanges(fromJson(pb.ReceiptSchema, file).validatorSetChanges).catch(() => {});
    const summary = fromJson(pb.LedgerSummarySchema, published.summary);
    assert.equal(lightClient.hasCountedChanges(BigInt(published.summary_height), summary), complete);
  });
}
