import type * as pb from "../schema.js";
import { decodeText, encodeHex } from "./bytes.js";
import { type Primitives, requireValid } from "./chain.js";
import { LightClient } from "./light-client.js";
import { type VerifiedRound, verifyOutcome, verifyRound } from "./round.js";

export const RECEIPT_FORMAT_VERSION = 1;

export type Json = null | boolean | number | string | Json[] | JsonObject;
export type JsonObject = { [name: string]: Json };

/** What a receipt proves. Hashes and keys are hexadecimal. Exactly one of `result` and `error` is set. */
export interface Report {
  transactionId: string;
  account: string;
  runtime: string;
  round: number;
  /** The transaction's position in the round. */
  index: number;
  /** The round's time. */
  time: Date;
  height: number;
  stateRoot: string;
  result?: JsonObject;
  /** The code with which the runtime rejected the transaction. */
  error?: string;
  events: { name: string; data: Json }[];
}

export function buildReport({ input, output, block }: VerifiedRound, index: number, outcome: pb.Outcome): Report {
  return {
    transactionId: encodeHex(outcome.transactionId),
    account: encodeHex(outcome.account),
    runtime: input.runtime,
    round: Number(input.round),
    index,
    time: new Date(Number(input.timeUnixMs)),
    height: Number(block.header.height),
    stateRoot: encodeHex(output.stateRoot),
    ...(outcome.error ? { error: outcome.error } : { result: JSON.parse(decodeText(outcome.result)) }),
    events: outcome.events.map(({ name, data }) => ({ name, data: JSON.parse(decodeText(data)) })),
  };
}

export async function verifyDecodedReceipt(
  primitives: Primitives,
  genesis: pb.Genesis,
  receipt: pb.Receipt,
): Promise<Report> {
  requireValid(
    receipt.formatVersion === RECEIPT_FORMAT_VERSION,
    `the receipt has format_version=${receipt.formatVersion}, expected ${RECEIPT_FORMAT_VERSION}`,
  );
  requireValid(
    receipt.chainId === genesis.chainId,
    `the receipt has chain_id=${receipt.chainId}, expected ${genesis.chainId}`,
  );
  requireValid(receipt.outcomePath, "the receipt has no outcome_path");
  const lightClient = await LightClient.create(primitives, genesis, receipt.validatorSetChanges);
  const round = await verifyRound(lightClient, receipt.round);
  requireValid(
    round.block.changes.length === receipt.validatorSetChanges.length,
    `height=${round.block.header.height} is below first_height=${lightClient.newestSet.firstHeight} of the receipt's last validator set`,
  );
  const outcome = await verifyOutcome(lightClient.chain, round, receipt.outcome, receipt.outcomePath);
  return buildReport(round, receipt.outcomePath.index, outcome);
}
