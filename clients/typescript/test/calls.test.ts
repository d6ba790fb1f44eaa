import assert from "node:assert/strict";
import { test } from "node:test";
import { base64Encode } from "@bufbuild/protobuf/wire";
import { verifyReceiptFile } from "../explorer/verifier.js";
import { VerificationError, verifyReceipt } from "../src/index.js";
import { buildMessageFields } from "../src/reflection.js";
import { readVectors } from "./vectors.js";

// The bundler defines this constant for browsers.
Object.assign(globalThis, { MESSAGE_FIELDS: buildMessageFields() });

const { genesis, vectors } = readVectors("verify/testdata/calls.json");
const genesisText = JSON.stringify({ ...genesis, operators: [], operator_signatures: [] });

for (const [verifier, verifyFile] of Object.entries({ client: verifyReceipt, explorer: verifyReceiptFile })) {
  for (const vector of vectors) {
    test(`${verifier} receipt with a call: ${vector.name}`, async () => {
      const report = verifyFile(genesisText, JSON.stringify(vector.receipt));
      if (!vector.valid) return assert.rejects(report, VerificationError);
      const { call, entry, events } = await report;
      assert.deepEqual(call && [call.method, base64Encode(call.args)], [vector.method, vector.args]);
      assert.deepEqual(
        entry && {
          key: base64Encode(entry.key),
          found: !!entry.value,
          ...(entry.value && { value: base64Encode(entry.value) }),
        },
        vector.entry,
      );
      assert.deepEqual(
        events.map(({ name }) => name),
        vector.events ?? [],
      );
    });
  }
}
