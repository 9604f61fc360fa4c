// Ed25519 verification by the rules of ZIP-215, which nodes apply, and randomized signing. Node.js has neither.
import { Buffer } from "node:buffer";
import { createHash, createPublicKey, randomBytes, verify } from "node:crypto";

/** @typedef {{x: bigint, y: bigint, z: bigint, t: bigint}} Point in extended coordinates */

const FIELD_ORDER = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const COFACTOR = 8n;
const CURVE_D = reduceElement(-121665n * computePower(121666n, FIELD_ORDER - 2n));
const SQRT_MINUS_ONE = computePower(2n, (FIELD_ORDER - 1n) / 4n);
const BASE_POINT = /** @type {Point} */ (decodePoint(Buffer.from(`58${"66".repeat(31)}`, "hex")));

/** @param {bigint} value */
function reduceElement(value) {
  const remainder = value % FIELD_ORDER;
  return remainder < 0n ? remainder + FIELD_ORDER : remainder;
}

/**
 * @param {bigint} base
 * @param {bigint} exponent
 */
function computePower(base, exponent) {
  let power = 1n;
  for (const bit of exponent.toString(2)) power = reduceElement(power * power * (bit === "1" ? base : 1n));
  return power;
}

/** @param {Buffer} bytes */
function decodeLittleEndian(bytes) {
  return BigInt(`0x${Buffer.from(bytes).reverse().toString("hex")}`);
}

/** @param {bigint} value below 2^256 */
function encodeLittleEndian(value) {
  return Buffer.from(value.toString(16).padStart(64, "0"), "hex").reverse();
}

/** @param {Point} point */
function encodePoint({ x, y, z }) {
  const inverse = computePower(z, FIELD_ORDER - 2n);
  return encodeLittleEndian(reduceElement(y * inverse) | ((reduceElement(x * inverse) & 1n) << 255n));
}

/** @param {Buffer[]} parts */
function hashToScalar(...parts) {
  return decodeLittleEndian(createHash("sha512").update(Buffer.concat(parts)).digest()) % GROUP_ORDER;
}

/**
 * Accepts non-canonical encodings.
 * @param {Buffer} bytes
 * @returns {Point | undefined}
 */
function decodePoint(bytes) {
  const encoded = decodeLittleEndian(bytes);
  const y = reduceElement(encoded % 2n ** 255n);
  const [numerator, denominator] = [reduceElement(y * y - 1n), reduceElement(CURVE_D * y * y + 1n)];
  const candidate = reduceElement(numerator * computePower(numerator * denominator, (FIELD_ORDER - 5n) / 8n));
  const root = [candidate, reduceElement(candidate * SQRT_MINUS_ONE)].find((x) => reduceElement(denominator * x * x) === numerator);
  if (root === undefined) return undefined;
  const x = root % 2n === encoded >> 255n ? root : reduceElement(-root);
  return { x, y, z: 1n, t: reduceElement(x * y) };
}

/**
 * The formulas are complete, so they also double a point.
 * @param {Point} first
 * @param {Point} second
 * @returns {Point}
 */
function addPoints(first, second) {
  const a = (first.y - first.x) * (second.y - second.x);
  const b = (first.y + first.x) * (second.y + second.x);
  const c = 2n * CURVE_D * first.t * second.t;
  const d = 2n * first.z * second.z;
  const [e, f, g, h] = [reduceElement(b - a), reduceElement(d - c), reduceElement(d + c), reduceElement(b + a)];
  return { x: reduceElement(e * f), y: reduceElement(g * h), z: reduceElement(f * g), t: reduceElement(e * h) };
}

/**
 * @param {Point} point
 * @param {bigint} scalar
 */
function multiplyPoint(point, scalar) {
  let product = { x: 0n, y: 1n, z: 1n, t: 0n };
  for (const bit of scalar.toString(2)) {
    product = addPoints(product, product);
    if (bit === "1") product = addPoints(product, point);
  }
  return product;
}

/**
 * OpenSSL is far quicker, but rejects some valid signatures that only a hostile signer produces.
 * @param {Buffer} publicKey
 * @param {Buffer} message
 * @param {Buffer} signature
 * @returns {boolean}
 */
export function isValidSignature(publicKey, message, signature) {
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: publicKey.toString("base64url") } });
  if (verify(null, message, key, signature)) return true;
  const encodedCommitment = signature.subarray(0, 32);
  const [keyPoint, commitment] = [decodePoint(publicKey), decodePoint(encodedCommitment)];
  const response = decodeLittleEndian(signature.subarray(32));
  if (!keyPoint || !commitment || response >= GROUP_ORDER) return false;
  const challenge = hashToScalar(encodedCommitment, publicKey, message);
  const left = multiplyPoint(BASE_POINT, COFACTOR * response);
  const right = multiplyPoint(addPoints(commitment, multiplyPoint(keyPoint, challenge)), COFACTOR);
  return reduceElement(left.x * right.z - right.x * left.z) === 0n && reduceElement(left.y * right.z - right.y * left.z) === 0n;
}

/**
 * Returns a unique RFC 8032 signature whose first byte is 0. That byte tells the Go client that the transfer may be a retry.
 * BigInt arithmetic does not take constant time, so the secret scalar of the multiplication is blinded.
 * @param {Buffer} seed
 * @param {Buffer} publicKey
 * @param {Buffer} message
 * @returns {Buffer}
 */
export function signRandomized(seed, publicKey, message) {
  const expandedSeed = createHash("sha512").update(seed).digest();
  const privateScalar = (decodeLittleEndian(expandedSeed.subarray(0, 32)) & (2n ** 254n - 8n)) | 2n ** 254n;
  let ephemeralScalar = hashToScalar(expandedSeed.subarray(32), randomBytes(32), message);
  let commitment = multiplyPoint(BASE_POINT, ephemeralScalar + decodeLittleEndian(randomBytes(32)) * GROUP_ORDER);
  for (; encodePoint(commitment)[0] !== 0; ephemeralScalar++) commitment = addPoints(commitment, BASE_POINT);
  const encodedCommitment = encodePoint(commitment);
  const response = (ephemeralScalar + hashToScalar(encodedCommitment, publicKey, message) * privateScalar) % GROUP_ORDER;
  return Buffer.concat([encodedCommitment, encodeLittleEndian(response)]);
}
