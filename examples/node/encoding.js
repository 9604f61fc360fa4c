// The primitive encodings of "Proof format" in docs/api.md.
import { Buffer } from "node:buffer";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";

const MAX_VARINT_BYTES = 10;

/** A proof or a genesis fails a check. */
export class VerificationError extends Error {}

/**
 * @param {unknown} condition
 * @param {string} message
 * @returns {asserts condition}
 */
export function requireCondition(condition, message) {
  if (!condition) throw new VerificationError(message);
}

/**
 * JSON.parse keeps the last of two fields with one name, but other parsers keep the first. This function refuses them,
 * and numbers with a fraction or an exponent, which it would round, and -0.
 * @param {string} text
 * @returns {unknown}
 */
export function parseJson(text) {
  let fieldCount = -1; // The root value is no field.
  const value = JSON.parse(text, function (_, field) {
    if (!Array.isArray(this)) fieldCount++;
    return field;
  });
  const unquotedText = text.replaceAll(/\\./g, "").replaceAll(/"[^"]*"/g, "");
  requireCondition(!/\d[.e]|-0/i.test(unquotedText), "a number is not a plain decimal integer");
  const colonCount = unquotedText.split(":").length - 1;
  requireCondition(colonCount === fieldCount, "a field name occurs twice in one object");
  return value;
}

/**
 * @param {string} path
 * @returns {unknown}
 */
export function readJsonFile(path) {
  try {
    return parseJson(readFileSync(path, "utf8").trimStart());
  } catch (error) {
    throw new Error(`${path}: ${error}`, { cause: error });
  }
}

/**
 * @param {number} domain the first byte of the input
 * @param {...Buffer} parts
 * @returns {Buffer}
 */
export function computeHash(domain, ...parts) {
  return createHash("sha256").update(Buffer.of(domain)).update(Buffer.concat(parts)).digest();
}

/**
 * @param {string} name
 * @param {unknown} text
 * @returns {Buffer}
 */
export function parseHex(name, text) {
  const isHex = typeof text === "string" && text.length % 2 === 0 && /^[0-9a-f]*$/i.test(text);
  requireCondition(isHex, `${name} is not a hex string`);
  return Buffer.from(text, "hex");
}

/**
 * @param {string} name
 * @param {unknown} text
 * @returns {Buffer}
 */
export function parseHash(name, text) {
  requireCondition(typeof text === "string" && /^[0-9a-f]{64}$/i.test(text), `${name} is not 64 hex digits`);
  return Buffer.from(text, "hex");
}

/**
 * @param {string} name
 * @param {unknown} value a JSON number
 * @returns {bigint}
 */
export function parseInteger(name, value) {
  const isInteger = typeof value === "number" && Number.isSafeInteger(value) && value >= 0;
  requireCondition(isInteger, `${name} is not an integer from 0 to 2^53 - 1`);
  return BigInt(value);
}

/**
 * @param {number} byteCount
 * @param {bigint} value
 * @returns {Buffer}
 */
export function encodeUnsigned(byteCount, value) {
  requireCondition(value >> BigInt(8 * byteCount) === 0n, `${value} does not fit in ${byteCount} bytes`);
  return Buffer.from(value.toString(16).padStart(2 * byteCount, "0"), "hex");
}

/**
 * @param {number} value
 * @returns {Buffer}
 */
export function encodeVarint(value) {
  return value < 0x80 ? Buffer.of(value) : Buffer.of((value & 0x7f) | 0x80, ...encodeVarint(value >>> 7));
}

/**
 * @param {string} text
 * @returns {Buffer}
 */
export function encodeString(text) {
  return Buffer.concat([encodeVarint(Buffer.byteLength(text)), Buffer.from(text)]);
}

/** Reads consecutive values from untrusted bytes. */
export class Reader {
  /**
   * @param {string} name the name of the value in errors
   * @param {Buffer} bytes
   */
  constructor(name, bytes) {
    this.name = name;
    this.bytes = bytes;
    this.offset = 0;
  }

  /**
   * @param {number} count
   * @returns {Buffer}
   */
  readBytes(count) {
    requireCondition(count <= this.bytes.length - this.offset, `${this.name} is truncated`);
    this.offset += count;
    return this.getBytesFrom(this.offset - count);
  }

  /**
   * @param {number} startOffset
   * @returns {Buffer} the bytes that were read from startOffset on
   */
  getBytesFrom(startOffset) {
    return this.bytes.subarray(startOffset, this.offset);
  }

  /** @returns {Buffer} */
  readHash() {
    return this.readBytes(32);
  }

  /**
   * @param {number} byteCount
   * @returns {bigint}
   */
  readUnsigned(byteCount) {
    return BigInt(`0x${this.readBytes(byteCount).toString("hex")}`);
  }

  /** @returns {boolean} */
  readBool() {
    const value = this.readUnsigned(1);
    requireCondition(value <= 1n, `${this.name} has a bool of ${value}, expected 0 or 1`);
    return value === 1n;
  }

  /** @returns {bigint} */
  readVarint() {
    let value = 0n;
    for (let index = 0; index < MAX_VARINT_BYTES; index++) {
      const byte = this.readUnsigned(1);
      value |= (byte & 0x7fn) << BigInt(7 * index);
      if (byte < 0x80n) {
        requireCondition(byte !== 0n || index === 0, `${this.name} has a varint that is not in its shortest form`);
        return value;
      }
    }
    throw new VerificationError(`${this.name} has a varint of over ${MAX_VARINT_BYTES} bytes`);
  }

  /** @returns {boolean} */
  isAtEnd() {
    return this.offset === this.bytes.length;
  }

  requireEnd() {
    requireCondition(this.isAtEnd(), `${this.name} has ${this.bytes.length - this.offset} surplus bytes`);
  }
}
