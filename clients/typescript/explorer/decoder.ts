// Decodes protobuf messages into the objects that protobuf-es would return, without bundling that library.
import { decodeText } from "../src/verify/bytes.js";
import { requireValid } from "../src/verify/chain.js";

interface Field {
  number: number;
  name: string;
  /** A key of SCALAR_DEFAULTS or of MESSAGE_FIELDS. */
  type: string;
  repeated?: boolean;
  oneof?: string;
}
export type MessageFields = Record<string, Field[]>;
type Message = Record<string, unknown>;

/** The bundler derives this constant from the schemas. */
declare const MESSAGE_FIELDS: MessageFields;

export const SCALAR_DEFAULTS: Message = {
  bytes: new Uint8Array(),
  string: "",
  bool: false,
  uint32: 0,
  uint64: 0n,
  int64: 0n,
};
const WireType = { varint: 0, fixed64: 1, delimited: 2, fixed32: 5 };

function getLocalName(field: Field): string {
  return field.name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
}

function createMessage(fields: Field[]): Message {
  return Object.fromEntries(
    fields.map((field) =>
      field.oneof ? [field.oneof, {}] : [getLocalName(field), field.repeated ? [] : SCALAR_DEFAULTS[field.type]],
    ),
  );
}

function storeValue(message: Message, field: Field, value: unknown): void {
  if (field.oneof) message[field.oneof] = { case: getLocalName(field), value };
  else if (field.repeated) (message[getLocalName(field)] as unknown[]).push(value);
  else message[getLocalName(field)] = value;
}

function convertInteger(type: string, value: bigint): bigint | number | boolean {
  if (type === "bool") return value !== 0n;
  if (type === "uint32") return Number(BigInt.asUintN(32, value));
  return type === "int64" ? BigInt.asIntN(64, value) : BigInt.asUintN(64, value);
}

/** A message field that occurs twice is merged, as in protobuf, by decoding into `target`. */
export function decodeBinary(type: string, bytes: Uint8Array, target?: Message): unknown {
  let offset = 0;

  function readBytes(count: number): Uint8Array {
    offset += count;
    requireValid(offset <= bytes.length, `the ${type} is truncated`);
    return bytes.subarray(offset - count, offset);
  }

  function readVarint(shift = 0n): bigint {
    requireValid(shift < 64n, `the ${type} has a varint above 64 bits`);
    const byte = readBytes(1)[0] as number;
    return (BigInt(byte & 0x7f) << shift) | (byte < 0x80 ? 0n : readVarint(shift + 7n));
  }

  function readValue(wireType: number): bigint | Uint8Array | undefined {
    if (wireType === WireType.varint) return readVarint();
    if (wireType === WireType.delimited) return readBytes(Number(readVarint()));
    requireValid(
      wireType === WireType.fixed64 || wireType === WireType.fixed32,
      `the ${type} has wire_type=${wireType}`,
    );
    readBytes(wireType === WireType.fixed64 ? 8 : 4);
    return undefined;
  }

  const fields = MESSAGE_FIELDS[type] ?? [];
  const message = target ?? createMessage(fields);
  while (offset < bytes.length) {
    const tag = readVarint();
    const value = readValue(Number(tag & 7n));
    const field = fields.find(({ number }) => number === Number(tag >> 3n));
    if (!field) continue;
    const isDelimited = field.type === "bytes" || field.type === "string" || field.type in MESSAGE_FIELDS;
    requireValid(
      value !== undefined && isDelimited === (typeof value !== "bigint"),
      `${field.name} has a wrong wire type`,
    );
    if (typeof value === "bigint") storeValue(message, field, convertInteger(field.type, value));
    else if (field.type in MESSAGE_FIELDS)
      storeValue(message, field, decodeBinary(field.type, value, findMergeTarget(message, field)));
    else storeValue(message, field, field.type === "string" ? decodeText(value) : value);
  }
  return message;
}

function findMergeTarget(message: Message, field: Field): Message | undefined {
  if (field.repeated) return undefined;
  const stored = message[field.oneof ?? getLocalName(field)] as Message | undefined;
  if (!field.oneof) return stored;
  return stored?.case === getLocalName(field) ? (stored.value as Message) : undefined;
}

export function decodeJson(type: string, json: unknown, path = type): unknown {
  const fields = MESSAGE_FIELDS[type];
  if (!fields) return decodeJsonScalar(type, json, path);
  requireValid(typeof json === "object" && json !== null && !Array.isArray(json), `${path} is not a JSON object`);
  const message = createMessage(fields);
  for (const [name, value] of Object.entries(json)) {
    const field = fields.find((field) => name === field.name || name === getLocalName(field));
    requireValid(field, `${path} has the unknown field ${name}`);
    if (value === null) continue;
    const values = field.repeated ? value : [value];
    requireValid(Array.isArray(values), `${path}.${name} is not a JSON array`);
    for (const element of values) storeValue(message, field, decodeJson(field.type, element, `${path}.${name}`));
  }
  return message;
}

function decodeJsonScalar(type: string, json: unknown, path: string): unknown {
  const failure = `${path} is not a valid ${type} value`;
  if (type === "bytes") {
    requireValid(typeof json === "string" && /^[A-Za-z0-9+/]*={0,2}$/.test(json) && json.length % 4 === 0, failure);
    return Uint8Array.from(atob(json), (character) => character.charCodeAt(0));
  }
  if (type === "string" || type === "bool") {
    requireValid(typeof json === typeof SCALAR_DEFAULTS[type], failure);
    return json;
  }
  requireValid((typeof json === "string" && /^-?\d{1,20}$/.test(json)) || Number.isSafeInteger(json), failure);
  const integer = BigInt(json as string | number);
  const converted = convertInteger(type, integer);
  requireValid(BigInt(converted) === integer, failure);
  return converted;
}
