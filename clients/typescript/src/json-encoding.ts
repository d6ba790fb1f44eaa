import { parseUnambiguousJson } from "./verify/json.js";
import { type Decimal, isInexactInteger, isIntegerLiteral, JsonNumber, parseDecimal } from "./verify/json-number.js";

/** Also ends the encoding of a cyclic value. */
const MAX_DEPTH = 1000;
const MAX_EXPONENT = 999_999_999;

type ListMembers = (object: object) => string[];

/**
 * Is JSON.stringify, except that it writes a bigint or a JsonNumber exactly, and throws a TypeError for a value that
 * JSON.stringify would silently alter.
 */
export function stringifyJson(value: unknown): string {
  return encodeValue(value, "value", 0, Object.keys);
}

/** Returns the same text for all ways to write one JSON value. docs/client.md specifies it. */
export function canonicalizeJson(text: string): string {
  const value = parseUnambiguousJson(text, canonicalizeNumber);
  const canonical = encodeValue(value, "value", 0, (object) => Object.keys(object).sort());
  // JSON.stringify escapes a surrogate only if it is unpaired.
  if (/\\ud[89a-f]/.test(canonical.replaceAll("\\\\", ""))) throw new TypeError("a string has an unpaired surrogate");
  return canonical;
}

function canonicalizeNumber(literal: string): JsonNumber {
  if (isIntegerLiteral(literal)) return new JsonNumber(literal === "-0" ? "0" : literal);
  if (Math.abs(Number(literal.split(/[eE]/)[1] ?? 0)) > MAX_EXPONENT)
    throw new TypeError(`number=${literal.slice(0, 40)} exceeds max_exponent=${MAX_EXPONENT}`);
  const { significand, exponent } = parseDecimal(literal) as Decimal;
  return new JsonNumber(`${significand}e${exponent}`);
}

/** `name` is that of the innermost member, for errors. */
function encodeValue(value: unknown, name: string, depth: number, listMembers: ListMembers): string {
  if (value === null || typeof value === "string" || typeof value === "boolean") return JSON.stringify(value);
  if (typeof value === "number") return encodeNumber(value, name);
  if (typeof value === "bigint" || value instanceof JsonNumber) return String(value);
  if (depth > MAX_DEPTH) throw new TypeError(`${name} is cyclic or exceeds max_depth=${MAX_DEPTH}`);

  const encodeChild = (child: unknown, childName = name) => encodeValue(child, childName, depth + 1, listMembers);
  const object = value as Record<string, unknown> | undefined;
  const type = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (type === "Date" && Number.isNaN(Number(value))) throw new TypeError(`${name} is an invalid Date`);
  // A Buffer is a typed array that has toJSON.
  if (typeof object?.toJSON === "function" && !ArrayBuffer.isView(value)) return encodeChild(object.toJSON());
  if (Array.isArray(value)) return `[${Array.from(value, (element) => encodeChild(element)).join(",")}]`;
  if (!object || type !== "Object") throw new TypeError(`${name} has type=${type}, which is not a JSON type`);
  const members = listMembers(object).filter((member) => object[member] !== undefined);
  return `{${members.map((member) => `${JSON.stringify(member)}:${encodeChild(object[member], member)}`).join(",")}}`;
}

function encodeNumber(value: number, name: string): string {
  if (!Number.isFinite(value)) throw new TypeError(`${name}=${value} is not a JSON number`);
  if (isInexactInteger(value)) throw new TypeError(`${name}=${value} may have lost digits as a number; pass a bigint`);
  return String(value);
}
