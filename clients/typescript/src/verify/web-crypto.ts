import { concatBytes } from "./bytes.js";

/** Verifies with the platform's Ed25519, which accepts a subset of the signatures that ZIP-215 accepts. */
export async function isStrictSignatureValid(
  publicKey: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<boolean> {
  try {
    const key = await crypto.subtle.importKey("raw", concatBytes(publicKey), "Ed25519", false, ["verify"]);
    return await crypto.subtle.verify("Ed25519", key, concatBytes(signature), concatBytes(message));
  } catch (error) {
    if (error instanceof DOMException && error.name === "DataError") return false;
    throw error;
  }
}
