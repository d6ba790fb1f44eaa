// Decodes protobuf messages into the objects that protobuf-es would return, without bundling that library.
import { decodeText } from "../src/verify/bytes.js";
import { requireValid } from "../src/verify/chain.js";
import {
  convertInteger,
  createMessage,
  type Field,
  getLocalName,
  type Message,
  type MessageFields,
  storeValue,
} from "../src/verify/message-fields.js";

declare global {
  /** The bundler derives this constant from the schemas. */
  const MESSAGE_FIELDS: MessageFields;
}

const WireType = { varint: 0, fixed64: 1, delimited: 2, fixed32: 5 };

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
