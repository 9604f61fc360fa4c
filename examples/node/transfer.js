// Signs a transfer and submits it over the JSON API, with no dependencies.
// Usage: node transfer.js NODE_URL CHAIN_ID KEY_FILE RECIPIENT AMOUNT
//
// This program trusts the node's response. For a node that you do not operate,
// check the printed id with `bulrush lookup ID --node URL --chain-id CHAIN_ID`.
import { Buffer } from "node:buffer";
import console from "node:console";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

import { parseHash } from "./encoding.js";

/**
 * @typedef {{public_key: string, seed: string}} KeyFile
 * @typedef {{sender: string, recipient: string, amount: string, nonce: string, signature: string}} Transfer
 * @typedef {{id: string, status: string, reason: string, retryable: boolean, retry_after_ms: number, outcome: string}} Result
 */

const TRANSFER_ID_DOMAIN = 0x0d;
const TRANSFER_SIGNATURE_DOMAIN = 0x0e;
// The PKCS #8 encoding of an Ed25519 key is this prefix followed by the seed.
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const MAX_AMOUNT = 2n ** 53n - 1n;
const MAX_ATTEMPT_COUNT = 5;
const SUBMIT_TIMEOUT_MS = 10_000;

/**
 * @param {string} nodeUrl
 * @param {string} method
 * @param {object} request
 * @returns {Promise<unknown>}
 */
async function callMethod(nodeUrl, method, request) {
  const response = await globalThis.fetch(`${nodeUrl}/bulrush.v1.BulrushService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: globalThis.AbortSignal.timeout(2 * SUBMIT_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw new Error(`${method} failed with HTTP status ${response.status}: ${await response.text()}`);
  }
  return response.json();
}

/**
 * @param {string} chainId
 * @param {KeyFile} key
 * @param {string} recipient
 * @param {bigint} amount
 * @param {bigint} nonce
 * @returns {Transfer}
 */
function signTransfer(chainId, key, recipient, amount, nonce) {
  const integers = Buffer.alloc(16);
  integers.writeBigUInt64BE(amount, 0);
  integers.writeBigUInt64BE(nonce, 8);
  const id = createHash("sha256")
    .update(Buffer.of(TRANSFER_ID_DOMAIN))
    .update(parseHash("CHAIN_ID", chainId))
    .update(parseHash("public_key", key.public_key))
    .update(parseHash("RECIPIENT", recipient))
    .update(integers)
    .digest();
  const privateKey = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, parseHash("seed", key.seed)]), format: "der", type: "pkcs8" });
  const signature = sign(null, Buffer.concat([Buffer.of(TRANSFER_SIGNATURE_DOMAIN), id]), privateKey);
  return { sender: key.public_key, recipient, amount: String(amount), nonce: String(nonce), signature: signature.toString("hex") };
}

/**
 * Resends the same signed transfer while a retry can help. It is applied at most once.
 * @param {string} nodeUrl
 * @param {Transfer} transfer
 * @returns {Promise<Result>}
 */
async function submitTransfer(nodeUrl, transfer) {
  for (let attemptCount = 1; ; attemptCount++) {
    const response = await callMethod(nodeUrl, "Submit", { transfers: [transfer], timeout_ms: SUBMIT_TIMEOUT_MS });
    const [result] = /** @type {{results: [Result]}} */ (response).results;
    if (!result.retryable || attemptCount === MAX_ATTEMPT_COUNT) {
      return result;
    }
    await sleep(result.retry_after_ms);
  }
}

/**
 * @param {string[]} parameters
 * @returns {Promise<boolean>} whether the transfer is final and applied
 */
async function runTransfer(parameters) {
  const [nodeUrl, chainId, keyPath, recipient, amount] = parameters;
  if (!nodeUrl || !chainId || !keyPath || !recipient || !amount || parameters.length !== 5) {
    throw new Error("usage: node transfer.js NODE_URL CHAIN_ID KEY_FILE RECIPIENT AMOUNT");
  }
  if (!/^\d+$/.test(amount) || BigInt(amount) > MAX_AMOUNT) {
    throw new Error(`AMOUNT is ${amount}, expected an integer from 0 to ${MAX_AMOUNT}`);
  }
  const key = /** @type {KeyFile} */ (JSON.parse(readFileSync(keyPath, "utf8")));
  const account = /** @type {{nonce: string}} */ (await callMethod(nodeUrl, "GetAccount", { address: key.public_key }));
  const result = await submitTransfer(nodeUrl, signTransfer(chainId, key, recipient, BigInt(amount), BigInt(account.nonce)));
  console.log(JSON.stringify(result));
  return result.status === "final" && result.outcome === "applied";
}

try {
  process.exitCode = (await runTransfer(process.argv.slice(2))) ? 0 : 1;
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
