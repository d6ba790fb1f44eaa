// Decodes genesis and receipt files for the client and the explorer. It accepts the same files as Go's protojson,
// so that no file is valid for one verifier and invalid for another.
import { requireValid, VerificationError } from "./chain.js";
import { DuplicateMemberError, type Json, parseUnambiguousJson } from "./json.js";
import { JsonNumber, parseDecimal } from "./json-number.js";
import { convertInteger, createMessage, getLocalName, type MessageFields, storeValue } from "./message-fields.js";

const MAX_INTEGER_DIGITS = 20;

/** `text` may start with a byte order mark. Errors quote no value of the file. */
export function decodeMessageFile(messages: MessageFields, type: string, text: string): unknown {
  try {
    return decodeValue(messages, type, parseFile(text), type);
  } catch (cause) {
    throw new VerificationError(`decode ${type.toLowerCase()}: ${(cause as Error).message}`, { cause });
  }
}

function parseFile(text: string): Json {
  requireValid(!/^\uFFFD*(\0\{|\{\0)/.test(text), "the file is encoded in UTF-16, expected UTF-8");
  try {
    return parseUnambiguousJson(text.replace(/^\uFEFF/, ""), (literal) => new JsonNumber(literal));
  } catch (error) {
    throw error instanceof DuplicateMemberError ? error : new VerificationError("the file is not JSON");
  }
}

function decodeValue(messages: MessageFields, type: string, json: Json, path: string): unknown {
  const fields = messages[type];
  if (!fields) {
    const scalar = decodeScalar(type, json);
    requireValid(scalar !== undefined, `${path} is not a valid ${type} value`);
    return scalar;
  }
  requireValid(json !== null && Object.getPrototypeOf(json) === Object.prototype, `${path} is not a JSON object`);
  const message = createMessage(fields);
  /** Holds the names of fields, each of which has two spellings, and of oneofs. */
  const usedNames = new Set<string>();
  const useName = (name: string) => {
    if (usedNames.has(name)) throw new DuplicateMemberError(name);
    usedNames.add(name);
  };
  for (const [name, value] of Object.entries(json)) {
    const field = fields.find((field) => name === field.name || name === getLocalName(field));
    requireValid(field, `${path} has the unknown field ${name}`);
    useName(field.name);
    if (value === null) continue;
    if (field.oneof) useName(field.oneof);
    const elements = field.repeated ? value : [value];
    requireValid(Array.isArray(elements), `${path}.${name} is not a JSON array`);
    for (const element of elements)
      storeValue(message, field, decodeValue(messages, field.type, element, `${path}.${name}`));
  }
  return message;
}

/** Returns undefined for an invalid value. */
function decodeScalar(type: string, json: Json): unknown {
  if (type === "bool") return typeof json === "boolean" ? json : undefined;
  if (type === "string") return typeof json === "string" && json.isWellFormed() ? json : undefined;
  if (type === "bytes") return typeof json === "string" ? decodeBase64(json) : undefined;
  return typeof json === "string" || json instanceof JsonNumber ? decodeInteger(type, String(json)) : undefined;
}

/** Accepts the standard or the URL alphabet, with complete padding or none. */
function decodeBase64(text: string): Uint8Array | undefined {
  const characters = text.replaceAll(/[\r\n]/g, "");
  const digits = characters.replace(/==?$/, "");
  const foreignCharacter = /[-_]/.test(text) ? /[^\w-]/ : /[^A-Za-z0-9+/]/;
  // protojson expects padding by the length that includes line breaks.
  const isPaddingValid = text.length % 4 === 0 ? characters.length % 4 === 0 : characters === digits;
  if (foreignCharacter.test(digits) || !isPaddingValid || digits.length % 4 === 1) return undefined;
  return Uint8Array.from(atob(digits.replaceAll("-", "+").replaceAll("_", "/")), (byte) => byte.charCodeAt(0));
}

/** Accepts every notation of an integer, such as 1e2. */
function decodeInteger(type: string, literal: string): unknown {
  const decimal = parseDecimal(literal);
  if (!decimal || decimal.exponent < 0 || decimal.significand.length + decimal.exponent > MAX_INTEGER_DIGITS)
    return undefined;
  const integer = BigInt(decimal.significand) * 10n ** BigInt(decimal.exponent);
  const converted = convertInteger(type, integer);
  return BigInt(converted) === integer ? converted : undefined;
}
