import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, fromJson } from "@bufbuild/protobuf";
import { VerificationError } from "../src/index.js";
import { primitives } from "../src/primitives.js";
import * as pb from "../src/schema.js";
import { verifyAttestations } from "../src/verify/attestation.js";
import { LightClient } from "../src/verify/light-client.js";
import { checkAnswerRound, verifyRound } from "../src/verify/round.js";
import { verifyReadRound } from "../src/verify/state.js";
import { readVectors } from "./vectors.js";

/** docs/scoped-reads.md describes these vectors, which do not cover freshness. */
const published = readVectors("verify/testdata/attestation_vectors.json");
const lightClient = await LightClient.create(primitives, fromJson(pb.GenesisSchema, published.genesis));

async function verifyAnswer(committees: pb.RuntimeCommittees, request: pb.Request, response: pb.Response) {
  const { scopedQuery, minRound } = request;
  assert(scopedQuery && response.kind.case === "attested");
  const round = await verifyRound(lightClient, response.roundProof);
  checkAnswerRound(request, response, round);
  await verifyAttestations(lightClient.chain, committees, round, scopedQuery.body, response.kind.value);
  const { kind } = fromBinary(pb.ScopedQuerySchema, scopedQuery.body);
  const expected = { minRound, round: kind.case === "rows" ? kind.value.round : 0n };
  await verifyReadRound(lightClient, round, expected, undefined, Number.POSITIVE_INFINITY);
  return fromBinary(pb.ScopedAnswerSchema, response.kind.value.answer);
}

for (const { name, valid, committees, request, response, expected } of published.vectors) {
  test(`attested answer: ${name}`, async () => {
    const answer = verifyAnswer(
      fromJson(pb.RuntimeCommitteesSchema, committees),
      fromJson(pb.RequestSchema, request),
      fromJson(pb.ResponseSchema, response),
    );
    if (valid) assert.deepEqual(await answer, fromJson(pb.ScopedAnswerSchema, expected));
    else await assert.rejects(answer, VerificationError);
  });
}
