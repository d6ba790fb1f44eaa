import { create, type DescMessage, fromJson, type MessageShape, toJsonString } from "@bufbuild/protobuf";
import { describeError } from "./errors.js";
import { primitives } from "./primitives.js";
import * as pb from "./schema.js";
import { parseJsonFile } from "./verify/bytes.js";
import { VerificationError } from "./verify/chain.js";
import { RECEIPT_FORMAT_VERSION, type Report, verifyDecodedReceipt } from "./verify/receipt.js";
import type { VerifiedRound } from "./verify/round.js";

export function decodeFile<Schema extends DescMessage>(schema: Schema, text: string): MessageShape<Schema> {
  try {
    return fromJson(schema, parseJsonFile(text));
  } catch (cause) {
    throw new VerificationError(`decode ${schema.name.toLowerCase()}: ${describeError(cause)}`, { cause });
  }
}

export function encodeReceipt(chainId: string, { commitment, block }: VerifiedRound, proven: pb.ProvenOutcome): string {
  const receipt = create(pb.ReceiptSchema, {
    formatVersion: RECEIPT_FORMAT_VERSION,
    chainId,
    outcome: proven.outcome,
    outcomePath: proven.path,
    round: { commitment, block: block.signed },
    validatorSetChanges: block.changes,
  });
  return toJsonString(pb.ReceiptSchema, receipt, { useProtoFieldName: true });
}

/** Verifies a receipt offline. Both parameters are the contents of JSON files. */
export async function verifyReceipt(genesis: string, receipt: string): Promise<Report> {
  return verifyDecodedReceipt(primitives, decodeFile(pb.GenesisSchema, genesis), decodeFile(pb.ReceiptSchema, receipt));
}
