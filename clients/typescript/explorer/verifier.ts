import type * as pb from "../src/schema.js";
import { parseJsonFile } from "../src/verify/bytes.js";
import type { EncodedMessages, Primitives } from "../src/verify/chain.js";
import { type Report, verifyDecodedReceipt } from "../src/verify/receipt.js";
import { isStrictSignatureValid } from "../src/verify/web-crypto.js";
import { decodeBinary, decodeJson } from "./decoder.js";

const primitives: Primitives = {
  computeSha256: async (message) => new Uint8Array(await crypto.subtle.digest("SHA-256", message)),
  isSignatureValid: isStrictSignatureValid,
  decodeMessage: (name, bytes) => decodeBinary(name, bytes) as EncodedMessages[typeof name],
};

/** Runs the client's verifier with the browser's own cryptography. */
export async function verifyReceiptFile(genesisText: string, receiptText: string): Promise<Report> {
  const genesis = decodeJson("Genesis", parseJsonFile(genesisText)) as pb.Genesis;
  return verifyDecodedReceipt(primitives, genesis, decodeJson("Receipt", parseJsonFile(receiptText)) as pb.Receipt);
}
