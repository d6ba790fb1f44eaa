import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, fromJson, toBinary, toJson } from "@bufbuild/protobuf";
import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { verifyReceiptFile } from "../explorer/verifier.js";
import { decodeEntry } from "../src/entries.js";
import { Account, type Report, VerificationError, verifyReceipt } from "../src/index.js";
import { primitives } from "../src/primitives.js";
import { buildMessageFields } from "../src/reflection.js";
import * as pb from "../src/schema.js";
import { decodeText, encodeHex } from "../src/verify/bytes.js";
import { requireValid } from "../src/verify/chain.js";
import { LightClient } from "../src/verify/light-client.js";
import { checkAnswerRound, verifyOutcomePage, verifyRound } from "../src/verify/round.js";
import { verifyNonExecution, verifyRead } from "../src/verify/state.js";
import { findVector, genesisJson, genesisText, published, readVectors } from "./vectors.js";

// The bundler defines this constant for browsers.
Object.assign(globalThis, { MESSAGE_FIELDS: buildMessageFields() });

type Vector = ReturnType<typeof findVector>;

async function createLightClient(): Promise<LightClient> {
  const changes = published.validator_set_changes.map((change: Vector) =>
    fromJson(pb.ValidatorSetChangeSchema, change),
  );
  const lightClient = await LightClient.create(primitives, fromJson(pb.GenesisSchema, published.genesis));
  await lightClient.addChanges(changes);
  return lightClient;
}

function checkReport(report: Report, { runtime, round, index, height, state_root, outcome }: Vector): void {
  const { transactionId, account, result, error } = fromJson(pb.OutcomeSchema, outcome);
  assert.deepEqual(report, {
    ...{ time: report.time, events: report.events, runtime, round, index, height },
    transactionId: encodeHex(transactionId),
    account: encodeHex(account),
    stateRoot: encodeHex(base64Decode(state_root)),
    ...(error ? { error } : { result: JSON.parse(decodeText(result)) }),
  });
}

async function verifyAnswer(lightClient: LightClient, vector: Vector): Promise<object> {
  const [request, response] = [
    fromJson(pb.RequestSchema, vector.request),
    fromJson(pb.ResponseSchema, vector.response),
  ];
  const [asked, answer, { chain }] = [request.kind, response.kind, lightClient];
  const round = await verifyRound(lightClient, response.roundProof);
  checkAnswerRound(request, response, round);
  if (asked.case === "read" && answer.case === "read") {
    const { rows, complete } = await verifyRead(
      lightClient,
      round,
      { ...asked.value, minRound: request.minRound },
      answer.value,
      10_000,
    );
    return { entries: rows.map(decodeEntry), complete };
  }
  if (asked.case === "outcomes" && answer.case === "outcomes") {
    const outcomes = await verifyOutcomePage(chain, round, asked.value.firstIndex, answer.value);
    return { outcomes: outcomes.map((outcome) => base64Encode(toBinary(pb.OutcomeSchema, outcome))) };
  }
  assert(asked.case === "submit" && asked.value.transaction && answer.case === "nonExecution");
  const { body } = asked.value.transaction;
  const { expiryUnixMs } = fromBinary(pb.TransactionBodySchema, body);
  await verifyNonExecution(chain, round, await chain.computeHash("transaction", body), expiryUnixMs, answer.value);
  return {};
}

async function evaluateVector(vector: Vector): Promise<object> {
  const lightClient = await createLightClient();
  const { chain } = lightClient;
  switch (vector.kind) {
    case "hash":
      return { hash: base64Encode(await chain.computeHash(vector.domain, base64Decode(vector.message ?? ""))) };
    case "signature": {
      const { public_key, message, signature } = vector;
      requireValid(
        await primitives.isSignatureValid(base64Decode(public_key), base64Decode(message), base64Decode(signature)),
        "invalid signature",
      );
      return {};
    }
    case "transaction":
    case "credential": {
      const schema = vector.credential ? pb.CredentialSchema : pb.TransactionBodySchema;
      const body = toBinary(schema, fromJson(schema, vector.credential ?? vector.transaction_body));
      const account = await Account.fromSeed(encodeHex(base64Decode(vector.seed)));
      const signed = toJson(pb.SignedSchema, await account.signBody(chain, vector.kind, body));
      return { signed, hash: base64Encode(await chain.computeHash(vector.kind, body)) };
    }
    default:
      return verifyAnswer(lightClient, vector);
  }
}

for (const vector of published.vectors.filter(({ kind }: Vector) => kind !== "receipt")) {
  test(`${vector.kind}: ${vector.name}`, async (context) => {
    context.mock.method(Date, "now", () => vector.now_unix_ms);
    context.mock.method(performance, "now", () => 0);
    if (vector.valid) assert.deepEqual(await evaluateVector(vector), vector.expected);
    else await assert.rejects(evaluateVector(vector), VerificationError);
  });
}

for (const [verifier, verifyFile] of Object.entries({ client: verifyReceipt, explorer: verifyReceiptFile })) {
  for (const vector of published.vectors.filter(({ kind }: Vector) => kind === "receipt")) {
    test(`${verifier} receipt: ${vector.name}`, async () => {
      const report = verifyFile(genesisText, JSON.stringify(vector.receipt));
      if (vector.valid) checkReport(await report, vector.expected);
      else await assert.rejects(report, VerificationError);
    });
  }

  test(`${verifier} accepts files with a byte order mark and CRLF`, async () => {
    const { receipt, expected } = findVector("receipt", "inner leaf");
    const encodeFile = (value: unknown) => `\uFEFF${JSON.stringify(value, null, 2).replaceAll("\n", "\r\n")}\r\n`;
    checkReport(await verifyFile(encodeFile(genesisJson), encodeFile(receipt)), expected);
  });

  for (const { name, pattern, replacement, valid } of readVectors("e2e/testdata/conformance/receipt_forms.json")) {
    test(`${verifier} ${valid ? "accepts" : "rejects"} a receipt with ${name}`, async () => {
      const { receipt, expected } = findVector("receipt", "inner leaf");
      const text = JSON.stringify(receipt).replaceAll(new RegExp(pattern, "g"), replacement);
      assert.notEqual(text, JSON.stringify(receipt));
      if (valid) checkReport(await verifyFile(genesisText, text), expected);
      else await assert.rejects(verifyFile(genesisText, text), VerificationError);
    });
  }

  test(`${verifier} applies a trust anchor`, async () => {
    const [early, late] = [findVector("receipt", "inner leaf"), findVector("receipt", "two validator-set changes")];
    const changes = structuredClone(published.validator_set_changes);
    const verifyAnchored = ({ receipt }: Vector) =>
      verifyFile(JSON.stringify({ ...genesisJson, trusted_changes: changes }), JSON.stringify(receipt));
    for (const vector of [early, late]) checkReport(await verifyAnchored(vector), vector.expected);
    changes[0].block.header.height = String(early.expected.height - 1);
    for (const vector of [early, late]) await assert.rejects(verifyAnchored(vector), /invalid signature/);
  });
}
