import { hexToBytes } from "@noble/hashes/utils.js";
import { stringifyJson } from "./json-encoding.js";
import { checkText } from "./parameters.js";
import type { Entry } from "./types.js";
import { concatBytes, decodeText, encodeHex, isEqual } from "./verify/bytes.js";
import { parseJson } from "./verify/json.js";

const KEY_ESCAPE = "\uFFFD";
const ESCAPED_BYTE = /\uFFFD([0-9a-fA-F]{2})/;
const FIRST_PRINTABLE_BYTE = 0x20;
const LAST_PRINTABLE_BYTE = 0x7e;

const strictDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/**
 * Returns the text form of a key. Valid UTF-8 without an escape sequence is its own text form. In any other key,
 * each byte outside printable ASCII becomes U+FFFD and two hexadecimal digits.
 */
export function formatKey(key: Uint8Array): string {
  const text = decodeText(key);
  if (!text.includes(KEY_ESCAPE) || (!ESCAPED_BYTE.test(text) && isEqual(concatBytes(text), key))) return text;
  const formatByte = (byte: number) =>
    byte >= FIRST_PRINTABLE_BYTE && byte <= LAST_PRINTABLE_BYTE
      ? String.fromCharCode(byte)
      : KEY_ESCAPE + encodeHex(Uint8Array.of(byte));
  return Array.from(key, formatByte).join("");
}

/** Returns the bytes of a key or a prefix in text form. */
export function parseKey(text: string): Uint8Array {
  const parts = checkText("key", text).split(ESCAPED_BYTE);
  return concatBytes(...parts.map((part, index) => (index % 2 === 1 ? hexToBytes(part) : part)));
}

export function decodeEntry(row: { key: Uint8Array; value: Uint8Array }): Entry {
  const key = formatKey(row.key);
  try {
    const text = strictDecoder.decode(row.value);
    const value = parseJson(text);
    return stringifyJson(value) === text ? { key, value } : { key, value, valueJson: text };
  } catch {
    return { key, value: row.value.slice() };
  }
}
