import { type JsonNumber, parseNumber } from "./json-number.js";

/** An integer outside ±(2⁵³ − 1) is a `bigint`. */
export type Json = null | boolean | number | bigint | JsonNumber | string | Json[] | JsonObject;
export type JsonObject = { [name: string]: Json };

/** Matches every token of valid JSON except commas and colons. */
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s,:[\]{}"]+/g;
/** A number without an exponent and with at most 15 digits survives JSON.parse. */
const POSSIBLY_INEXACT_NUMBER = /[\d.]{16}|\d[eE][+-]?\d+(?:[\s,\]}]|$)/;

export class DuplicateMemberError extends SyntaxError {
  constructor(member: string) {
    super(`an object has the member ${JSON.stringify(member.slice(0, 80))} twice`);
  }
}

/** Is JSON.parse, except that it rounds no number. */
export function parseJson(text: string): Json {
  return POSSIBLY_INEXACT_NUMBER.test(text) ? parseTokens(text, parseNumber, "keep-last") : JSON.parse(text);
}

/** Is parseJson, except that it throws a DuplicateMemberError where two readers could see different values. */
export function parseUnambiguousJson(text: string, convertNumber: (literal: string) => Json = parseNumber): Json {
  return parseTokens(text, convertNumber, "reject");
}

interface OpenContainer {
  value: Json[] | JsonObject;
  /** The name of the object's member whose value comes next. */
  member?: string;
}

function parseTokens(text: string, convertNumber: (literal: string) => Json, duplicates: "keep-last" | "reject"): Json {
  // This checks the syntax, on which the loop relies.
  JSON.parse(text);
  const document: Json[] = [];
  const stack: OpenContainer[] = [{ value: document }];
  for (const [token] of text.matchAll(TOKEN)) {
    const parent = stack.at(-1) as OpenContainer;
    if (token === "]" || token === "}") {
      stack.pop();
    } else if (token === "[" || token === "{") {
      const value = token === "[" ? [] : {};
      appendValue(parent, value);
      stack.push({ value });
    } else if (Array.isArray(parent.value) || parent.member !== undefined) {
      appendValue(parent, /^[-\d]/.test(token) ? convertNumber(token) : JSON.parse(token));
    } else {
      const member: string = JSON.parse(token);
      if (duplicates === "reject" && Object.hasOwn(parent.value, member)) throw new DuplicateMemberError(member);
      parent.member = member;
    }
  }
  return document[0] as Json;
}

function appendValue(parent: OpenContainer, value: Json): void {
  if (Array.isArray(parent.value)) {
    parent.value.push(value);
    return;
  }
  // An assignment to the member "__proto__" would set the prototype.
  const descriptor = { value, enumerable: true, writable: true, configurable: true };
  Object.defineProperty(parent.value, parent.member as string, descriptor);
  parent.member = undefined;
}
