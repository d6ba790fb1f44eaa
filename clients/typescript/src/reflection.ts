import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";
import { encodedSchemas } from "./primitives.js";
import * as pb from "./schema.js";
import { type MessageFields, SCALAR_DEFAULTS } from "./verify/message-fields.js";

/** Describes every message that the verifier can reach. */
export function buildMessageFields(): MessageFields {
  const messages: MessageFields = {};

  function addMessage({ name, fields }: DescMessage): string {
    if (!messages[name]) {
      messages[name] = [];
      messages[name] = fields.map((field) => ({
        number: field.number,
        name: field.name,
        type: field.message ? addMessage(field.message) : getScalarType(field),
        ...(field.fieldKind === "list" && { repeated: true }),
        ...(field.oneof && { oneof: field.oneof.localName }),
      }));
    }
    return name;
  }

  for (const schema of [pb.GenesisSchema, pb.ReceiptSchema, ...Object.values(encodedSchemas)]) addMessage(schema);
  return messages;
}

function getScalarType(field: DescField): string {
  const type = field.scalar ? ScalarType[field.scalar].toLowerCase() : "enum";
  if (!(type in SCALAR_DEFAULTS) || field.fieldKind === "map" || (field.fieldKind === "list" && field.packed)) {
    throw new Error(`verify/message-fields.ts does not support the type of ${field}`);
  }
  return type;
}
