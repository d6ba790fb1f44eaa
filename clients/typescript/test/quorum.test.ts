import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import * as pb from "../src/schema.js";
import { isQuorum } from "../src/verify/quorum.js";
import { readVectors } from "./vectors.js";

const parseSeats = (signers: string) => [...signers].flatMap((character, seat) => (character === "1" ? [seat] : []));
const createMembers = (length: number) => Array.from({ length }, () => ({}));

// docs/beacon.md describes these vectors.
for (const vector of readVectors("verify/testdata/quorum_vectors.json")) {
  const sizes = [vector.primary_count, vector.backup_count, vector.reserve_count].join("+");
  test(`quorums of ${sizes} under quorum_rule=${vector.quorum_rule}`, () => {
    const committee = create(pb.CommitteeSchema, {
      quorum: vector.primary_count,
      quorumRule: vector.quorum_rule,
      members: createMembers(vector.primary_count + vector.backup_count),
      reserveMembers: createMembers(vector.reserve_count),
    });
    for (const signers of vector.quorums ?? []) assert(isQuorum(committee, parseSeats(signers)), signers);
    for (const signers of vector.non_quorums) assert(!isQuorum(committee, parseSeats(signers)), signers);
  });
}
