import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { EmptySchema } from "@bufbuild/protobuf/wkt";
import { primitives } from "./primitives.js";
import * as pb from "./schema.js";
import { EMPTY } from "./verify/bytes.js";
import { Chain, requireValid } from "./verify/chain.js";

/** Matches the chain IDs of protocol 1's development networks, which nobody signed. */
const UNSIGNED_DEVNET = /^devnet-[a-z2-7]{10}$/;

/** Requires that every founder has signed the genesis, so that a draft is not taken for the network's. */
export async function checkGenesisSignatures(genesis: pb.Genesis): Promise<void> {
  const { chainId, operators, operatorSignatures } = genesis;
  if (genesis.protocolVersion === 0 && operatorSignatures.length === 0 && UNSIGNED_DEVNET.test(chainId)) return;
  requireValid(
    operatorSignatures.length === operators.length,
    `the genesis is a draft with signature_count=${operatorSignatures.length}, expected ${operators.length}: ` +
      'use the file that "maren genesis finalize" wrote',
  );
  const hash = await new Chain(chainId, primitives).computeHash("genesis", encodeSignedFields(genesis));
  for (const [index, { name, publicKey }] of operators.entries()) {
    requireValid(
      await primitives.isSignatureValid(publicKey, hash, operatorSignatures[index] ?? EMPTY),
      `operator=${name} has not signed this genesis`,
    );
  }
}

function encodeSignedFields(genesis: pb.Genesis): Uint8Array {
  const runtimes = genesis.runtimes.map(moveCodeLast);
  return toBinary(pb.GenesisSchema, {
    ...genesis,
    runtimes,
    operatorSignatures: [],
    entryPoints: [],
    trustedChanges: [],
  });
}

/** Go encodes a oneof after all other fields. protobuf-es does that only with unknown fields. */
function moveCodeLast({ code, ...descriptor }: pb.RuntimeDescriptor): pb.RuntimeDescriptor {
  const encodedCode = toBinary(pb.RuntimeDescriptorSchema, create(pb.RuntimeDescriptorSchema, { code }));
  return { ...descriptor, code: { case: undefined }, $unknown: fromBinary(EmptySchema, encodedCode).$unknown };
}
