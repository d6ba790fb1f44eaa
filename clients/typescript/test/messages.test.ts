import assert from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../src/schema.js";
import { buildReport } from "../src/verify/receipt.js";
import type { VerifiedRound } from "../src/verify/round.js";

const round = {
  input: create(pb.RoundInputSchema),
  output: create(pb.RoundOutputSchema),
  block: { header: create(pb.BlockHeaderSchema) },
} as VerifiedRound;
const encodeText = (text: string) => new TextEncoder().encode(text);

function reportMessages(fields: MessageInitShape<typeof pb.OutcomeSchema>) {
  const { messageIds, peer, reply } = buildReport(round, 0, create(pb.OutcomeSchema, fields));
  return JSON.parse(JSON.stringify({ messageIds, peer, reply }));
}

test("a report names the messages that were sent, and the result of a reply", () => {
  assert.deepEqual(reportMessages({ error: "trap" }), {});
  assert.deepEqual(reportMessages({ result: encodeText("{}"), messageIds: [Uint8Array.of(1, 255)] }), {
    messageIds: ["01ff"],
  });
  assert.deepEqual(reportMessages({ error: "trap", peer: "claims", reply: { result: encodeText('{"a":1}') } }), {
    peer: "claims",
    reply: { result: { a: 1 } },
  });
  assert.deepEqual(reportMessages({ result: encodeText("{}"), peer: "claims", reply: { error: "forbidden" } }), {
    peer: "claims",
    reply: { error: "forbidden" },
  });
});
