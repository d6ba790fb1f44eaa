import { hexToBytes } from "@noble/hashes/utils.js";

/** The largest delay that setTimeout supports. */
const MAX_INT32 = 2 ** 31 - 1;

export function checkPositive(parameter: string, value: number, max = MAX_INT32): number {
  if (!Number.isInteger(value) || value < 1 || value > max)
    throw new RangeError(`${parameter}=${value} must be an integer from 1 to ${max}`);
  return value;
}

/** Encoding a string as UTF-8 would silently replace an unpaired surrogate with U+FFFD. */
export function checkText(parameter: string, value: string): string {
  if (typeof value !== "string" || !value.isWellFormed())
    throw new TypeError(`${parameter} must be a string without unpaired surrogates`);
  return value;
}

/** Parses a key or an ID. The error omits the value, which may be secret. */
export function parseHex32(parameter: string, text: string): Uint8Array {
  const digits = String(text).trim();
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new TypeError(`${parameter} must be 64 hexadecimal digits`);
  return hexToBytes(digits);
}
