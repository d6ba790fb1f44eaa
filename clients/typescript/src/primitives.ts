import { fromBinary } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import * as pb from "./schema.js";
import type { EncodedMessages, Primitives } from "./verify/chain.js";
import { isStrictSignatureValid } from "./verify/web-crypto.js";

export const encodedSchemas = {
  LedgerTransaction: pb.LedgerTransactionSchema,
  NodeRegistration: pb.NodeRegistrationSchema,
  Outcome: pb.OutcomeSchema,
  RuntimeTip: pb.RuntimeTipSchema,
};

export const primitives: Primitives = {
  computeSha256: sha256,
  // Honest signers pass the native check, which is much faster. ZIP-215 decides the rest.
  isSignatureValid: async (publicKey, message, signature) =>
    signature.length === ed25519.lengths.signature &&
    ((await isStrictSignatureValid(publicKey, message, signature)) ||
      ed25519.verify(signature, message, publicKey, { zip215: true })),
  decodeMessage: (name, bytes) => fromBinary(encodedSchemas[name], bytes) as unknown as EncodedMessages[typeof name],
};
