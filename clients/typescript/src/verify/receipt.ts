import type * as pb from "../schema.js";
import { decodeText, encodeHex } from "./bytes.js";
import { type ProvenCall, type ProvenEntry, verifyCall } from "./call.js";
import { type Primitives, requireValid, VerificationError } from "./chain.js";
import { DuplicateMemberError, type Json, type JsonObject, parseJson } from "./json.js";
import { LightClient, UnknownValidatorsError } from "./light-client.js";
import type { MessageFields } from "./message-fields.js";
import { decodeMessageFile } from "./message-file.js";
import { type VerifiedRound, verifyOutcome, verifyRound } from "./round.js";
import { getChangeHeight } from "./set-history.js";

export const RECEIPT_FORMAT_VERSION = 1;

/** The first check that a receipt fails. */
export type ReceiptFault =
  "format" | "duplicate_member" | "version" | "network" | "validators" | "finality" | "outcome" | "call";

export class InvalidReceiptError extends VerificationError {
  constructor(
    readonly fault: ReceiptFault,
    cause: Error,
  ) {
    super(cause.message, { cause });
  }
}

/** What a receipt proves. Hashes and keys are hexadecimal. Exactly one of `result`, `error` and `repetition` is set. */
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
  /** The transaction that had already made this call under the same idempotency key. */
  repetition?: { transactionId: string; round: number };
  events: { name: string; data: Json }[];
  /** The calls that the execution has sent to other runtimes. Each later is the ID of its reply's outcome. */
  messageIds?: string[];
  /** The runtime whose call or reply this is the outcome of. `transactionId` is then the message's ID. */
  peer?: string;
  /** The end of a call to `peer`. The outcome's own `result` or `error` is that of the reply handler. */
  reply?: { result?: JsonObject; error?: string };
  /** Set if the receipt includes the call. */
  call?: ProvenCall;
  /** Set if the receipt is the proof of a value. */
  entry?: ProvenEntry;
}

export function buildReport({ input, output, block }: VerifiedRound, index: number, outcome: pb.Outcome): Report {
  const { entry, roleEvent } = outcome;
  const events = roleEvent ? [...outcome.events, roleEvent] : outcome.events;
  return {
    transactionId: encodeHex(outcome.transactionId),
    account: encodeHex(outcome.account),
    runtime: input.runtime,
    round: Number(input.round),
    index,
    time: new Date(Number(input.timeUnixMs)),
    height: Number(block.header.height),
    stateRoot: encodeHex(output.stateRoot),
    ...describeEffect(outcome),
    events: events.map(({ name, data }) => ({ name, data: parseJson(decodeText(data)) })),
    ...describeMessages(outcome),
    ...(entry && {
      entry: { key: new Uint8Array(entry.key), ...(entry.found && { value: new Uint8Array(entry.value) }) },
    }),
  };
}

function describeMessages({ messageIds, peer, reply }: pb.Outcome): Pick<Report, "messageIds" | "peer" | "reply"> {
  return {
    ...(messageIds.length > 0 && { messageIds: messageIds.map(encodeHex) }),
    ...(peer && { peer }),
    ...(reply && { reply: describeEffect(reply) }),
  };
}

type Effect = Pick<pb.Outcome, "result" | "error" | "repetition">;

function describeEffect({ result, error, repetition }: Effect): Pick<Report, "result" | "error" | "repetition"> {
  if (error) return { error };
  if (repetition)
    return { repetition: { transactionId: encodeHex(repetition.transactionId), round: Number(repetition.round) } };
  return { result: parseJson(decodeText(result)) as JsonObject };
}

/** Throws an InvalidReceiptError unless `text` is a valid receipt file of the network. */
export async function verifyReceiptText(
  primitives: Primitives,
  messages: MessageFields,
  genesis: pb.Genesis,
  text: string,
): Promise<Report> {
  const lightClient = await LightClient.create(primitives, genesis);
  let fault: ReceiptFault = "format";
  try {
    const receipt = decodeMessageFile(messages, "Receipt", text) as pb.Receipt;
    requireValid(receipt.formatVersion > 0, "the file has no format_version");

    fault = "version";
    requireValid(
      receipt.formatVersion === RECEIPT_FORMAT_VERSION,
      `the receipt has format_version=${receipt.formatVersion}, expected ${RECEIPT_FORMAT_VERSION}`,
    );

    fault = "network";
    requireValid(
      receipt.chainId === genesis.chainId,
      `the receipt has chain_id=${receipt.chainId}, expected ${genesis.chainId}`,
    );

    fault = "validators";
    const height = receipt.round?.block?.header?.height ?? 0n;
    requireValid(
      receipt.validatorSetChanges.every((change) => getChangeHeight(change) < height),
      `the receipt has a validator-set change that is not below its height=${height}`,
    );
    await lightClient.addChanges(receipt.validatorSetChanges);

    fault = "finality";
    const round = await verifyRound(lightClient, receipt.round);

    fault = "outcome";
    requireValid(receipt.outcomePath, "the receipt has no outcome_path");
    const outcome = await verifyOutcome(lightClient.chain, round, receipt.outcome, receipt.outcomePath);
    const report = buildReport(round, receipt.outcomePath.index, outcome);
    if (receipt.transactionBody.length === 0) return report;

    fault = "call";
    return { ...report, call: await verifyCall(lightClient.chain, receipt.transactionBody, outcome) };
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    if (error.cause instanceof DuplicateMemberError) fault = "duplicate_member";
    if (error instanceof UnknownValidatorsError) fault = "validators";
    throw new InvalidReceiptError(fault, error);
  }
}
