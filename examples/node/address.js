// The Bech32m addresses of "Addresses" in docs/api.md.
import { Buffer } from "node:buffer";

import { bech32m } from "@scure/base";

import { requireCondition } from "./encoding.js";

const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const PORTABLE_PREFIX = "br";

/**
 * @param {Buffer} chainId
 * @returns {string}
 */
function derivePrefix(chainId) {
  return PORTABLE_PREFIX + bech32m.toWords(chainId).slice(0, 4).map((word) => ALPHABET[word]).join("");
}

/**
 * @param {Buffer} chainId
 * @param {Buffer} key
 * @returns {string}
 */
export function formatAddress(chainId, key) {
  return bech32m.encode(derivePrefix(chainId), bech32m.toWords(key));
}

/**
 * Refuses hex, which has no checksum.
 * @param {Buffer} chainId
 * @param {string} text
 * @returns {Buffer} the public key
 */
export function parseAddress(chainId, text) {
  const decoded = bech32m.decodeUnsafe(text);
  const key = decoded && bech32m.fromWordsUnsafe(decoded.words);
  requireCondition(decoded && key && key.length === 32, `${JSON.stringify(text)} is no valid Bech32m address`);
  const expectedPrefix = derivePrefix(chainId);
  requireCondition([expectedPrefix, PORTABLE_PREFIX].includes(decoded.prefix), `the address has the prefix ${decoded.prefix}, expected ${expectedPrefix}`);
  return Buffer.from(key);
}
