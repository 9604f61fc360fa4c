// The primitive encodings of "Proof format" in docs/api.md.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { equalBytes } from "@noble/curves/utils.js";
export { bytesToHex, concatBytes, sha256, utf8ToBytes };

export const HASH_BYTES = 32;
const MAX_VARINT_BYTES = 10;

/** The first byte of each hashed or signed string. */
export const Domain = {
  chainId: 0x01, eraId: 0x02, body: 0x03, unitId: 0x04, unitSignature: 0x05, block: 0x07, commit: 0x08, nonceTransferId: 0x0d,
  transferSignature: 0x0e, confirmation: 0x11, transferId: 0x12, validatorSet: 0x15, epoch: 0x17, epochSummary: 0x32,
  leaf: 0x80, innerNode: 0x81, root: 0x82, segment: 0x83, summary: 0x90, stateRoot: 0x91,
} as const;

/** Reports a proof, a response or an input that is malformed or false. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

export function requireCondition(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

export function computeHash(domain: number, ...parts: Uint8Array[]): Uint8Array {
  return parts.reduce((hash, part) => hash.update(part), sha256.create().update(Uint8Array.of(domain))).digest();
}

export function compareBytes(left: Uint8Array, right: Uint8Array): number {
  const index = left.findIndex((byte, index) => byte !== right[index]);
  return index < 0 ? left.length - right.length : left[index]! - (right[index] ?? -1);
}

export function isZero(bytes: Uint8Array): boolean {
  return bytes.every((byte) => byte === 0);
}

/** Returns value in big-endian order. */
export function encodeUnsigned(byteCount: number, value: number | bigint): Uint8Array {
  requireCondition(BigInt(value) >> BigInt(8 * byteCount) === 0n, `${value} does not fit in ${byteCount} bytes`);
  return hexToBytes(value.toString(16).padStart(2 * byteCount, "0"));
}

export function encodeVarint(value: number): Uint8Array {
  return value < 0x80 ? Uint8Array.of(value) : Uint8Array.of((value % 0x80) | 0x80, ...encodeVarint(Math.floor(value / 0x80)));
}

export function encodeString(text: string): Uint8Array {
  const bytes = utf8ToBytes(text);
  return concatBytes(encodeVarint(bytes.length), bytes);
}

/** Returns the bytes of text, which must have byteCount of them if that is given. */
export function parseHex(name: string, text: unknown, byteCount?: number): Uint8Array {
  const isHex = typeof text === "string" && text.length % 2 === 0 && !/[^0-9a-f]/i.test(text);
  requireCondition(isHex && text.length === 2 * (byteCount ?? text.length / 2), `${name} is not a hex string of ${byteCount ?? "whole"} bytes`);
  return hexToBytes(text);
}

export function parseHash(name: string, text: unknown): Uint8Array {
  return parseHex(name, text, HASH_BYTES);
}

export function parseInteger(name: string, value: unknown): number {
  const number = typeof value === "bigint" ? Number(value) : value;
  requireCondition(typeof number === "number" && Number.isSafeInteger(number) && number >= 0, `${name} is not an integer from 0 to 2^53 - 1`);
  return number;
}

export function parseString(name: string, value: unknown): string {
  requireCondition(typeof value === "string", `${name} is not a string`);
  return value;
}

export function parseList(name: string, value: unknown): unknown[] {
  requireCondition(Array.isArray(value), `${name} is not a list`);
  return value;
}

/** Returns the fields of a JSON object, each of which must have one of knownNames. */
export function parseObject<Name extends string>(name: string, value: unknown, knownNames: readonly Name[]): Partial<Record<Name, unknown>> {
  requireCondition(typeof value === "object" && value !== null && !Array.isArray(value), `${name} is not an object`);
  for (const field of Object.keys(value)) {
    requireCondition(knownNames.includes(field as Name), `${name} has the unknown field ${JSON.stringify(field)}`);
  }
  return value;
}

/** Refuses what other parsers may read differently: a repeated field, and a number that is not a plain integer. */
export function parseJson(name: string, text: string): unknown {
  let fieldCount = -1; // The root value is no field.
  let value: unknown;
  try {
    value = JSON.parse(text.trimStart(), function (this: unknown, _, field: unknown) {
      if (!Array.isArray(this)) fieldCount++;
      return field;
    });
  } catch {
    // The message of the parser quotes the text, which may hold a seed.
    throw new VerificationError(`${name} is not valid JSON in UTF-8`);
  }
  const unquotedText = text.replaceAll(/\\./g, "").replaceAll(/"[^"]*"/g, "");
  requireCondition(!/\d[.e]|-0/i.test(unquotedText), `${name} has a number that is not a plain decimal integer`);
  requireCondition(unquotedText.split(":").length - 1 === fieldCount, `${name} has a field name twice in one object`);
  return value;
}

/** Reads a canonical encoding. Each method throws a VerificationError if the bytes do not have its form. */
export class Reader {
  offset = 0;

  constructor(readonly name: string, readonly bytes: Uint8Array) {}

  readBytes(count: number): Uint8Array {
    requireCondition(count <= this.bytes.length - this.offset, `${this.name} is truncated`);
    this.offset += count;
    return this.getBytesFrom(this.offset - count);
  }

  /** Returns the bytes that were read from startOffset on. */
  getBytesFrom(startOffset: number): Uint8Array {
    return this.bytes.subarray(startOffset, this.offset);
  }

  readHash(): Uint8Array {
    return this.readBytes(HASH_BYTES);
  }

  readUnsigned(byteCount: number): number {
    return parseInteger(`a field of ${this.name}`, this.readBytes(byteCount).reduce((value, byte) => 256 * value + byte, 0));
  }

  readBool(): boolean {
    const value = this.readUnsigned(1);
    requireCondition(value <= 1, `${this.name} has a bool of ${value}, expected 0 or 1`);
    return value === 1;
  }

  readVarint(maximum = Number.MAX_SAFE_INTEGER): number {
    let value = 0;
    for (let index = 0; index < MAX_VARINT_BYTES; index++) {
      const byte = this.readUnsigned(1);
      value += (byte & 0x7f) * 2 ** (7 * index);
      if (byte < 0x80) {
        requireCondition(byte !== 0 || index === 0, `${this.name} has a varint that is not in its shortest form`);
        requireCondition(value <= maximum, `${this.name} has a varint of ${value}, expected at most ${maximum}`);
        return value;
      }
    }
    throw new VerificationError(`${this.name} has a varint of over ${MAX_VARINT_BYTES} bytes`);
  }

  /** Reads a varint count of at most maxCount, and then that many elements. */
  readList<Element>(maxCount: number, readElement: (index: number) => Element): Element[] {
    return Array.from({ length: this.readVarint(maxCount) }, (_, index) => readElement(index));
  }

  readPrefixed(maxSize?: number): Uint8Array {
    return this.readBytes(this.readVarint(maxSize));
  }

  isAtEnd(): boolean {
    return this.offset === this.bytes.length;
  }

  requireEnd(): void {
    requireCondition(this.isAtEnd(), `${this.name} has ${this.bytes.length - this.offset} surplus bytes`);
  }
}

/** Returns the result of read, which must use up bytes. */
export function decodeBytes<Value>(name: string, bytes: Uint8Array, read: (reader: Reader) => Value): Value {
  const reader = new Reader(name, bytes);
  const value = read(reader);
  reader.requireEnd();
  return value;
}
