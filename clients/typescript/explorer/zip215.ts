// WebCrypto lacks these rules, and the bundle must not contain third-party code. All inputs are public, so the
// arithmetic need not take constant time.
import { concatBytes } from "../src/verify/bytes.js";

/** Extended coordinates on edwards25519, as in RFC 8032, section 5.1.4. */
type Point = readonly [x: bigint, y: bigint, z: bigint, t: bigint];

const POINT_BYTES = 32;
const FIELD_ORDER = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const COFACTOR = 8n;
const CURVE_D = reduceElement(-121665n * computePower(121666n, FIELD_ORDER - 2n));
const SQRT_MINUS_ONE = computePower(2n, (FIELD_ORDER - 1n) / 4n);
const IDENTITY: Point = [0n, 1n, 1n, 0n];
const BASE_POINT = decodePoint(reduceElement(4n * computePower(5n, FIELD_ORDER - 2n))) as Point;

/** Checks [8][S]B = [8]R + [8][k]A, and accepts non-canonical encodings of A and R, as the validators do. */
export async function isZip215SignatureValid(
  publicKey: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<boolean> {
  if (publicKey.length !== POINT_BYTES || signature.length !== 2 * POINT_BYTES) return false;
  const encodedCommitment = signature.subarray(0, POINT_BYTES);
  const key = decodePoint(decodeInteger(publicKey));
  const commitment = decodePoint(decodeInteger(encodedCommitment));
  const scalar = decodeInteger(signature.subarray(POINT_BYTES));
  if (!key || !commitment || scalar >= GROUP_ORDER) return false;
  const digest = await crypto.subtle.digest("SHA-512", concatBytes(encodedCommitment, publicKey, message));
  const challenge = decodeInteger(new Uint8Array(digest)) % GROUP_ORDER;
  const difference = addPoints(
    addPoints(commitment, multiplyPoint(key, challenge)),
    multiplyPoint(BASE_POINT, GROUP_ORDER - scalar),
  );
  const [x, y, z] = multiplyPoint(difference, COFACTOR);
  return x === 0n && y === z;
}

function decodeInteger(littleEndian: Uint8Array): bigint {
  return littleEndian.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n);
}

function decodePoint(encoded: bigint): Point | undefined {
  const y = reduceElement(BigInt.asUintN(255, encoded));
  const square = reduceElement((y * y - 1n) * computePower(CURVE_D * y * y + 1n, FIELD_ORDER - 2n));
  const candidate = computePower(square, (FIELD_ORDER + 3n) / 8n);
  const root = [candidate, reduceElement(candidate * SQRT_MINUS_ONE)].find((x) => reduceElement(x * x) === square);
  if (root === undefined) return undefined;
  const x = (root & 1n) === encoded >> 255n ? root : reduceElement(-root);
  return [x, y, 1n, reduceElement(x * y)];
}

/** The formula is complete, so it also doubles a point. */
function addPoints([x1, y1, z1, t1]: Point, [x2, y2, z2, t2]: Point): Point {
  const a = (y1 - x1) * (y2 - x2);
  const b = (y1 + x1) * (y2 + x2);
  const c = 2n * CURVE_D * t1 * t2;
  const d = 2n * z1 * z2;
  const [e, f, g, h] = [b - a, d - c, d + c, b + a];
  return [reduceElement(e * f), reduceElement(g * h), reduceElement(f * g), reduceElement(e * h)];
}

function multiplyPoint(point: Point, scalar: bigint): Point {
  let product = IDENTITY;
  for (const bit of scalar.toString(2)) {
    product = addPoints(product, product);
    if (bit === "1") product = addPoints(product, point);
  }
  return product;
}

function computePower(base: bigint, exponent: bigint): bigint {
  let power = 1n;
  for (const bit of exponent.toString(2)) power = reduceElement(power * power * (bit === "1" ? base : 1n));
  return power;
}

function reduceElement(value: bigint): bigint {
  return ((value % FIELD_ORDER) + FIELD_ORDER) % FIELD_ORDER;
}
