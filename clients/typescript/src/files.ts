import { create, toJsonString } from "@bufbuild/protobuf";
import { getUnknownOutcomeCause } from "./errors.js";
import { checkGenesisSignatures } from "./genesis.js";
import { primitives } from "./primitives.js";
import { buildMessageFields } from "./reflection.js";
import * as pb from "./schema.js";
import type { LightClient } from "./verify/light-client.js";
import { decodeMessageFile } from "./verify/message-file.js";
import { RECEIPT_FORMAT_VERSION, type Report, verifyReceiptText } from "./verify/receipt.js";
import type { VerifiedRound } from "./verify/round.js";

const messageFields = buildMessageFields();

export async function decodeGenesis(text: string): Promise<pb.Genesis> {
  const genesis = create(pb.GenesisSchema, decodeMessageFile(messageFields, "Genesis", text) as pb.Genesis);
  await checkGenesisSignatures(genesis);
  return genesis;
}

export function encodeReceipt(
  lightClient: LightClient,
  { commitment, block }: VerifiedRound,
  proven: pb.ProvenOutcome,
  transactionBody?: Uint8Array,
): string {
  const receipt = create(pb.ReceiptSchema, {
    formatVersion: RECEIPT_FORMAT_VERSION,
    chainId: lightClient.chain.id,
    outcome: proven.outcome,
    outcomePath: proven.path,
    round: { commitment, block: block.signed },
    validatorSetChanges: lightClient.listChangesBelow(block.header.height),
    transactionBody,
  });
  return toJsonString(pb.ReceiptSchema, receipt, { useProtoFieldName: true });
}

/**
 * Verifies a receipt offline. Both parameters are the contents of JSON files. It throws a KeyQuotaExceededError or a
 * KeyWindowExpiredError for the valid receipt of such a refusal, which proves no outcome of the call.
 */
export async function verifyReceipt(genesis: string, receipt: string): Promise<Report> {
  const report = await verifyReceiptText(primitives, messageFields, await decodeGenesis(genesis), receipt);
  const refusal = getUnknownOutcomeCause(report.error);
  if (refusal) throw refusal;
  return report;
}
