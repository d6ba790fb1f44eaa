import { fromBinary } from "@bufbuild/protobuf";
import { isSignatureValid } from "./ed25519.js";
import * as pb from "./schema.js";
import { computeSha256 } from "./sha256.js";
import type { EncodedMessages, Primitives } from "./verify/chain.js";

export const encodedSchemas = {
  LedgerTransaction: pb.LedgerTransactionSchema,
  NodeRegistration: pb.NodeRegistrationSchema,
  Operator: pb.OperatorSchema,
  Outcome: pb.OutcomeSchema,
  RuntimeTip: pb.RuntimeTipSchema,
  TransactionBody: pb.TransactionBodySchema,
};

export const primitives: Primitives = {
  computeSha256,
  isSignatureValid,
  decodeMessage: (name, bytes) => fromBinary(encodedSchemas[name], bytes) as unknown as EncodedMessages[typeof name],
};
