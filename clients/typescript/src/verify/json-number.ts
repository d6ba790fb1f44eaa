const NUMBER_LITERAL = /^(-?)(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
/** Converting a longer literal to a bigint would take quadratic time. */
const MAX_BIGINT_DIGITS = 1000;

/** A JSON number that neither a `number` nor a `bigint` holds exactly, such as 0.10000000000000000000001. */
export class JsonNumber {
  constructor(readonly literal: string) {
    if (!NUMBER_LITERAL.test(literal)) throw new TypeError(`literal=${literal.slice(0, 40)} is not a JSON number`);
  }

  toString(): string {
    return this.literal;
  }
}

/** The exact value `significand` × 10^`exponent`. The significand is "0", or has no leading or trailing zero. */
export interface Decimal {
  significand: string;
  exponent: number;
}

/** Returns undefined unless `literal` is a JSON number. */
export function parseDecimal(literal: string): Decimal | undefined {
  const match = NUMBER_LITERAL.exec(literal);
  if (!match) return undefined;
  const [, sign, integer, fraction = "", exponent = "0"] = match;
  const digits = (integer + fraction).replace(/^0+/, "");
  let length = digits.length;
  while (digits[length - 1] === "0") length--;
  if (length === 0) return { significand: "0", exponent: 0 };
  return {
    significand: sign + digits.slice(0, length),
    exponent: Number(exponent) + digits.length - length - fraction.length,
  };
}

export function isIntegerLiteral(literal: string): boolean {
  return !/[.eE]/.test(literal);
}

/** Reports whether `value` prints as an integer although it cannot be told from its neighbors. */
export function isInexactInteger(value: number): boolean {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && isIntegerLiteral(String(value));
}

/** Returns a `number` only if that prints as the same value. */
export function parseNumber(literal: string): number | bigint | JsonNumber {
  const nearest = Number(literal);
  if (isIntegerLiteral(literal)) {
    if (Number.isSafeInteger(nearest)) return nearest;
    return literal.length <= MAX_BIGINT_DIGITS ? BigInt(literal) : new JsonNumber(literal);
  }
  const written = parseDecimal(literal);
  const printed = parseDecimal(String(nearest));
  const isExact = written?.significand === printed?.significand && written?.exponent === printed?.exponent;
  return isExact && !isInexactInteger(nearest) ? nearest : new JsonNumber(literal);
}
