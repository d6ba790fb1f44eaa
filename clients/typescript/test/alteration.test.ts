import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, fromJson } from "@bufbuild/protobuf";
import { VerificationError } from "../src/index.js";
import { primitives } from "../src/primitives.js";
import * as pb from "../src/schema.js";
import { Chain } from "../src/verify/chain.js";
import { selectPrefix, verifyRange } from "../src/verify/range.js";
import { findVector, published } from "./vectors.js";

test("a range proof with any one bit flipped is rejected", async () => {
  const { kind, roundProof } = fromJson(pb.ResponseSchema, findVector("read", "prefix").response);
  assert(kind.case === "read" && kind.value.proof && roundProof?.commitment);
  const entry = fromBinary(pb.LedgerTransactionSchema, roundProof.commitment.ledgerTransaction).kind;
  assert(entry.case === "commitment" && entry.value.header?.output);
  const [proof, { stateRoot }] = [kind.value.proof, entry.value.header.output];
  const chain = new Chain(published.genesis.chain_id, primitives);
  const verifyProof = () => verifyRange(chain, stateRoot, selectPrefix("ap/"), proof);
  assert.notEqual((await verifyProof()).rows.length, 0);

  for (const bytes of [proof.trie, ...proof.rows.flatMap(({ key, value }) => [key, value])]) {
    for (const [index, byte] of bytes.entries()) {
      for (let bit = 0; bit < 8; bit++) {
        bytes[index] = byte ^ (1 << bit);
        await assert.rejects(verifyProof(), VerificationError, `index=${index} bit=${bit}`);
      }
      bytes[index] = byte;
    }
  }
});
