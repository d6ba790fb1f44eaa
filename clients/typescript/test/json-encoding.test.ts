import assert from "node:assert/strict";
import { test } from "node:test";
import { stringifyJson } from "../src/json-encoding.js";

test("toJSON does not hide a Buffer or an invalid Date", () => {
  assert.throws(() => stringifyJson({ data: Buffer.from("hi") }), { name: "TypeError", message: /data has type=/ });
  assert.throws(() => stringifyJson({ due: new Date(Number.NaN) }), {
    name: "TypeError",
    message: /due is an invalid/,
  });
  assert.equal(stringifyJson(new Date(0)), '"1970-01-01T00:00:00.000Z"');
});
