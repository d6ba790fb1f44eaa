import type * as pb from "../schema.js";
import { encodeHex, isEqual } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";

/** What a transaction has asked for. `args` are the signed bytes, which are JSON unless the runtime has rejected them. */
export interface ProvenCall {
  method: string;
  args: Uint8Array;
  target?: string;
}

/** A row of the application at the transaction's position in its round. `value` is absent if the key was. */
export interface ProvenEntry {
  key: Uint8Array;
  value?: Uint8Array;
}

/** Tries both domains, because engine version 1 ignores the fields that select the extended one. */
export async function verifyCall(chain: Chain, encodedBody: Uint8Array, outcome: pb.Outcome): Promise<ProvenCall> {
  const hashes = await Promise.all(
    ["transaction", "extended-transaction"].map((domain) => chain.computeHash(domain, encodedBody)),
  );
  requireValid(
    hashes.some((hash) => isEqual(hash, outcome.transactionId)),
    `transaction_body is not that of transaction_id=${encodeHex(outcome.transactionId)}`,
  );
  const { method, args, target } = chain.primitives.decodeMessage("TransactionBody", encodedBody);
  return { method, args, ...(target.length > 0 && { target: encodeHex(target) }) };
}
