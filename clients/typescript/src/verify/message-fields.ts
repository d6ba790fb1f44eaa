export interface Field {
  number: number;
  name: string;
  /** A key of SCALAR_DEFAULTS or of MessageFields. */
  type: string;
  repeated?: boolean;
  oneof?: string;
}

/** Describes protobuf messages, by name, without protobuf-es. */
export type MessageFields = Record<string, Field[]>;
/** Has the properties that protobuf-es would give the message. */
export type Message = Record<string, unknown>;

export const SCALAR_DEFAULTS: Message = {
  bytes: new Uint8Array(),
  string: "",
  bool: false,
  uint32: 0,
  uint64: 0n,
  int64: 0n,
};

export function getLocalName(field: Field): string {
  return field.name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
}

export function createMessage(fields: Field[]): Message {
  return Object.fromEntries(
    fields.map((field) =>
      field.oneof ? [field.oneof, {}] : [getLocalName(field), field.repeated ? [] : SCALAR_DEFAULTS[field.type]],
    ),
  );
}

export function storeValue(message: Message, field: Field, value: unknown): void {
  if (field.oneof) message[field.oneof] = { case: getLocalName(field), value };
  else if (field.repeated) (message[getLocalName(field)] as unknown[]).push(value);
  else message[getLocalName(field)] = value;
}

/** Truncates `value` to the scalar `type`. */
export function convertInteger(type: string, value: bigint): bigint | number | boolean {
  if (type === "bool") return value !== 0n;
  if (type === "uint32") return Number(BigInt.asUintN(32, value));
  return type === "int64" ? BigInt.asIntN(64, value) : BigInt.asUintN(64, value);
}
