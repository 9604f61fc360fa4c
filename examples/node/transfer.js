// Signs a transfer and submits it over the JSON API, with no dependencies.
// Usage: node transfer.js NODE_URL CHAIN_ID KEY_FILE RECIPIENT AMOUNT [NONCE [NONCE_CHAIN_ID]]
//
// Without NONCE, each run is a new payment. The file KEY_FILE.pending blocks further ones until it is
// decided, because they would get its nonce. Until then, repeat the run with the printed nonce: that never pays twice.
// The directory KEY_FILE.state records the nonces that were used, because a node that lags reports an old one. Remove it
// if the network restarts from its genesis. It also keeps the signatures of the undecided and of the last 1,024 final payments.
// Equal payments with one nonce are one transfer, which belongs to the signature in the block. If that is not
// the recorded one, the result is unknown with nonce_conflict: another program paid, or an attempt that was not recorded.
// A run with NONCE sends nothing if that payment may have been made on another chain, whose export may include it.
// On a chain from an export, a payment that the state lacks needs NONCE_CHAIN_ID, the chain for which NONCE was chosen.
//
// This program trusts the node's response. For a node that you do not operate,
// check the printed id with `bulrush lookup ID --node URL --chain-id CHAIN_ID`.
import { Buffer } from "node:buffer";
import console from "node:console";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { closeSync, existsSync, fsyncSync, mkdirSync, openSync, readdirSync, readFileSync, realpathSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

import { signRandomized } from "./ed25519.js";
import { parseHash } from "./encoding.js";

/**
 * @typedef {{public_key: string, seed: string}} KeyFile
 * @typedef {{sender: string, recipient: string, amount: string, nonce: string, signature: string}} Transfer
 * @typedef {{id: string, status: string, reason: string, retryable: boolean, retry_after_ms: number, outcome: string, height?: string}} Result
 */

const TRANSFER_ID_DOMAIN = 0x0d;
const TRANSFER_SIGNATURE_DOMAIN = 0x0e;
// The PKCS #8 encoding of an Ed25519 key is this prefix followed by the seed.
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const MAX_AMOUNT = 2n ** 53n - 1n;
const MAX_ATTEMPT_COUNT = 5;
const FINAL_SIGNATURE_COUNT = 1024;
const RETRY_DELAY_MS = 500;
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

/** @param {Buffer} id */
function buildSigningMessage(id) {
  return Buffer.concat([Buffer.of(TRANSFER_SIGNATURE_DOMAIN), id]);
}

/**
 * Returns the transfer with its deterministic signature, which selectSignature replaces.
 * @param {string} chainId
 * @param {KeyFile} key
 * @param {string} recipient
 * @param {bigint} amount
 * @param {bigint} nonce
 * @returns {{id: string, transfer: Transfer}}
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
  const signature = sign(null, buildSigningMessage(id), privateKey);
  const transfer = { sender: key.public_key, recipient, amount: String(amount), nonce: String(nonce), signature: signature.toString("hex") };
  return { id: id.toString("hex"), transfer };
}

/**
 * @param {string} stateDirectory
 * @param {string} nonce
 */
function getFinalPath(stateDirectory, nonce) {
  return join(stateDirectory, "final", String(Number(nonce) % FINAL_SIGNATURE_COUNT));
}

/**
 * @param {string} stateDirectory
 * @param {string} nonce
 * @returns {{id: string, signature: string} | undefined} the recorded final payment with that nonce
 */
function findFinalPayment(stateDirectory, nonce) {
  const path = getFinalPath(stateDirectory, nonce);
  const [finalNonce, id = "", signature = ""] = existsSync(path) ? readFileSync(path, "utf8").split(" ") : [];
  return finalNonce === nonce ? { id, signature } : undefined;
}

/**
 * Returns the signature of an earlier attempt if isRetry is set and there was one. Otherwise it records a new one at sentPath.
 * @param {KeyFile} key
 * @param {{id: string, transfer: Transfer}} signed
 * @param {{stateDirectory: string, sentPath: string, isRetry: boolean}} record
 * @returns {string}
 */
function selectSignature(key, { id, transfer }, { stateDirectory, sentPath, isRetry }) {
  if (isRetry && existsSync(sentPath)) {
    // An earlier version wrote an empty file and sent the deterministic signature.
    return readFileSync(sentPath, "utf8") || transfer.signature;
  }
  const final = isRetry ? findFinalPayment(stateDirectory, transfer.nonce) : undefined;
  const signature = (final?.id === id && final.signature)
    || signRandomized(parseHash("seed", key.seed), parseHash("public_key", key.public_key), buildSigningMessage(Buffer.from(id, "hex"))).toString("hex");
  writeFileSync(sentPath, signature, { flag: "wx", flush: true });
  return signature;
}

/**
 * Changes a final result to unknown unless the block has the signature of transfer.
 * @param {string} nodeUrl
 * @param {string} id
 * @param {Transfer} transfer
 * @param {Result} result
 * @returns {Promise<Result>}
 */
async function checkOrigin(nodeUrl, id, transfer, result) {
  const response = await callMethod(nodeUrl, "GetSignatures", { height: result.height, id });
  const prefix = BigInt(/** @type {{signature_prefix?: string}} */ (response).signature_prefix ?? 0);
  if (prefix === 0n) {
    throw new Error(`GetSignatures returned no signature_prefix for height ${result.height}`);
  }
  if (prefix === Buffer.from(transfer.signature, "hex").readBigUInt64BE()) {
    return result;
  }
  console.error(`a transfer with this id and another signature is ${result.outcome} at height ${result.height}; `
    + "pay again only if that was not another attempt of this payment");
  return { id, status: "unknown", reason: "nonce_conflict", retryable: false, retry_after_ms: 0, outcome: "" };
}

/**
 * A failed call yields the status unknown, because the node may have received the transfer.
 * @param {string} nodeUrl
 * @param {string} id
 * @param {Transfer} transfer
 * @returns {Promise<Result>}
 */
async function sendTransfer(nodeUrl, id, transfer) {
  try {
    const response = await callMethod(nodeUrl, "Submit", { transfers: [transfer], timeout_ms: SUBMIT_TIMEOUT_MS });
    const [result] = /** @type {{results: Result[]}} */ (response).results;
    if (!result) {
      throw new Error("Submit returned no result");
    }
    return result.status === "final" ? await checkOrigin(nodeUrl, id, transfer, result) : result;
  } catch (error) {
    console.error(error instanceof Error ? error.message : error);
    return { id, status: "unknown", reason: "unreachable", retryable: true, retry_after_ms: RETRY_DELAY_MS, outcome: "" };
  }
}

/**
 * Resends the same signed transfer while a retry can help. It is applied at most once.
 * @param {string} nodeUrl
 * @param {string} id
 * @param {Transfer} transfer
 * @param {boolean} mayBeAccepted whether an earlier run may have sent the transfer
 * @returns {Promise<Result>}
 */
async function submitTransfer(nodeUrl, id, transfer, mayBeAccepted) {
  for (let attemptCount = 1; ; attemptCount++) {
    const result = await sendTransfer(nodeUrl, id, transfer);
    mayBeAccepted ||= result.status === "unknown";
    if (!result.retryable || attemptCount === MAX_ATTEMPT_COUNT) {
      // A refusal does not withdraw an earlier copy. No node accepts an invalid recipient.
      const isUndecided = mayBeAccepted && result.status === "refused" && !["stale_nonce", "invalid_recipient"].includes(result.reason);
      return isUndecided ? { ...result, status: "unknown", retryable: true } : result;
    }
    await sleep(result.retry_after_ms);
  }
}

/**
 * @param {string} name
 * @param {string} text
 * @returns {bigint}
 */
function parseInteger(name, text) {
  if (!/^\d+$/.test(text) || BigInt(text) > MAX_AMOUNT) {
    throw new Error(`${name} is ${text}, expected an integer from 0 to ${MAX_AMOUNT}`);
  }
  return BigInt(text);
}

/**
 * Without wait_for_new_blocks, a node that is a round behind returns the nonce of the previous payment.
 * @param {string} nodeUrl
 * @param {string} address
 * @returns {Promise<string>}
 */
async function readNonce(nodeUrl, address) {
  const account = await callMethod(nodeUrl, "GetAccount", { address, wait_for_new_blocks: true });
  return /** @type {{nonce: string}} */ (account).nonce;
}

/**
 * @param {string} nodeUrl
 * @returns {Promise<string | undefined>} the chain whose export has the genesis accounts
 */
async function readPredecessorChainId(nodeUrl) {
  try {
    const response = await callMethod(nodeUrl, "GetGenesis", {});
    return JSON.parse(/** @type {{genesis: string}} */ (response).genesis).predecessor_chain_id;
  } catch (error) {
    throw new Error(`nothing was sent: cannot read the genesis: ${error}. Repeat this run with the same NONCE.`, { cause: error });
  }
}

/**
 * The state is a set of files, NONCE.ID for a sent transfer, NONCE.consumed and those in final, so concurrent runs lose no update.
 * @param {string} stateDirectory
 * @returns {number} the nonce after the highest consumed one
 */
function getRecordedNonce(stateDirectory) {
  return Math.max(0, ...readdirSync(stateDirectory).filter((name) => name.endsWith(".consumed")).map((name) => parseInt(name, 10) + 1));
}

/**
 * Keeps the undecided transfers, whatever their nonces are, which checkOtherChains needs.
 * @param {string} stateDirectory
 * @param {number} nonce
 */
function recordConsumedNonce(stateDirectory, nonce) {
  writeFileSync(join(stateDirectory, `${nonce}.consumed`), "", { flush: true });
  for (const name of readdirSync(stateDirectory)) {
    if (name.endsWith(".consumed") && parseInt(name, 10) < nonce) {
      rmSync(join(stateDirectory, name), { force: true });
    }
  }
}

/**
 * Throws if stateRoot does not exclude that transfer was made on another chain. An equal payment of the current chain is no exception.
 * An export carries the effect of a transfer into a new genesis, where signing it again would pay twice.
 * @param {string} stateRoot
 * @param {string} currentChainId
 * @param {string} pendingPath
 * @param {KeyFile} key
 * @param {Transfer} transfer
 */
function checkOtherChains(stateRoot, currentChainId, pendingPath, key, { recipient, amount, nonce }) {
  for (const chainId of readdirSync(stateRoot).filter((name) => /^[0-9a-f]{64}$/.test(name) && name !== currentChainId.toLowerCase())) {
    const { id } = signTransfer(chainId, key, recipient, BigInt(amount), BigInt(nonce));
    const stateDirectory = join(stateRoot, chainId, key.public_key);
    const sentPath = join(stateDirectory, `${nonce}.${id}`);
    if (existsSync(sentPath)) {
      throw new Error(`nothing was sent: this payment is undecided on chain ${chainId}, as transfer ${id}. `
        + `Look that id up at an archive of that chain, and then remove ${pendingPath} if it names that id. `
        + `Only if the transfer was not applied, or if this is another payment, remove ${sentPath} and repeat this run.`);
    }
    if (existsSync(stateDirectory) && Number(nonce) < getRecordedNonce(stateDirectory) && (findFinalPayment(stateDirectory, nonce)?.id ?? id) === id) {
      throw new Error(`nothing was sent: this payment may have been made on chain ${chainId}, as transfer ${id}. `
        + `If it was not, or if this is another payment, remove ${stateDirectory} and repeat this run.`);
    }
  }
}

/**
 * Creates the file at pendingPath, which must not exist, and records the result of signPayment in it.
 * @param {string} pendingPath
 * @param {() => Promise<{id: string, transfer: Transfer}>} signPayment
 */
async function reservePayment(pendingPath, signPayment) {
  try {
    writeFileSync(pendingPath, "", { flag: "wx" });
  } catch (error) {
    throw new Error(`nothing was sent: ${error}. If that file names an undecided payment, repeat it with its NONCE first. `
      + "If it is empty and no other run is active, remove it.", { cause: error });
  }
  try {
    const { id, transfer } = await signPayment();
    writeFileSync(pendingPath, JSON.stringify({ id, ...transfer, signature: undefined }), { flush: true });
    return { id, transfer };
  } catch (error) {
    rmSync(pendingPath);
    throw error;
  }
}

/**
 * Makes the entries of directory and of its ancestors up to lastAncestor durable.
 * @param {string} directory
 * @param {string} lastAncestor
 */
function syncDirectories(directory, lastAncestor) {
  const descriptor = openSync(directory, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
  if (directory !== lastAncestor) syncDirectories(dirname(directory), lastAncestor);
}

/**
 * @param {string} keyPath
 * @returns {KeyFile}
 */
function readKeyFile(keyPath) {
  const text = readFileSync(keyPath, "utf8");
  try {
    return JSON.parse(text);
  } catch {
    // The message of the parser can quote the seed.
    throw new Error(`KEY_FILE ${keyPath} is not valid JSON`);
  }
}

/**
 * @param {string[]} parameters
 * @returns {Promise<boolean>} whether the transfer is final and applied
 */
async function runTransfer(parameters) {
  const [nodeUrl, chainId, keyPath, recipient, amountText, nonceText, nonceChainId] = parameters;
  if (!nodeUrl || !chainId || !keyPath || !recipient || !amountText || parameters.length > 7) {
    throw new Error("usage: node transfer.js NODE_URL CHAIN_ID KEY_FILE RECIPIENT AMOUNT [NONCE [NONCE_CHAIN_ID]]");
  }
  const amount = parseInteger("AMOUNT", amountText);
  const key = readKeyFile(keyPath);
  const pendingPath = `${realpathSync(keyPath)}.pending`;
  /** @param {string} nonce */
  const signWithNonce = (nonce) => signTransfer(chainId, key, recipient, amount, parseInteger("NONCE", nonce));
  const stateRoot = `${realpathSync(keyPath)}.state`;
  const stateDirectory = join(stateRoot, parseHash("CHAIN_ID", chainId).toString("hex"), key.public_key);
  mkdirSync(join(stateDirectory, "final"), { recursive: true });
  const signNewPayment = async () => {
    const nonce = Math.max(Number(await readNonce(nodeUrl, key.public_key)), getRecordedNonce(stateDirectory));
    const signed = signWithNonce(String(nonce));
    if (existsSync(join(stateDirectory, `${nonce}.${signed.id}`))) {
      throw new Error(`nothing was sent: an equal payment is undecided. Repeat it with NONCE ${nonce} first.`);
    }
    return signed;
  };
  const { id, transfer } = nonceText === undefined ? await reservePayment(pendingPath, signNewPayment) : signWithNonce(nonceText);
  const sentPath = join(stateDirectory, `${transfer.nonce}.${id}`);
  const mayBeAccepted = existsSync(sentPath) || Number(transfer.nonce) < getRecordedNonce(stateDirectory);
  if (nonceText !== undefined) {
    checkOtherChains(stateRoot, chainId, pendingPath, key, transfer);
    const isRecorded = existsSync(sentPath) || findFinalPayment(stateDirectory, transfer.nonce)?.id === id;
    const firstChainId = nonceChainId ?? (isRecorded ? chainId : await readPredecessorChainId(nodeUrl) ?? chainId);
    if (!parseHash("NONCE_CHAIN_ID", firstChainId).equals(parseHash("CHAIN_ID", chainId))) {
      const firstId = signTransfer(firstChainId, key, recipient, amount, BigInt(transfer.nonce)).id;
      throw new Error(`nothing was sent: this payment may have been made on chain ${firstChainId}, as transfer ${firstId}. `
        + "If it was first attempted there, look that id up at an archive of that chain, and make a new payment only if it was not applied. "
        + "Otherwise pass the chain of its first attempt, an earlier one or the current one, as NONCE_CHAIN_ID.");
    }
  }
  transfer.signature = selectSignature(key, { id, transfer }, { stateDirectory, sentPath, isRetry: nonceText !== undefined });
  if (process.platform !== "win32") syncDirectories(stateDirectory, dirname(stateRoot));
  // This precedes the first send, so that a run that is killed can be repeated too.
  console.error(`sending transfer ${id}; to retry it, pass NONCE ${transfer.nonce}`);
  const result = await submitTransfer(nodeUrl, id, transfer, mayBeAccepted);
  console.log(JSON.stringify({ ...result, nonce: transfer.nonce }));
  if (result.status === "final") {
    writeFileSync(getFinalPath(stateDirectory, transfer.nonce), `${transfer.nonce} ${id} ${transfer.signature}`, { flush: true });
  }
  const isDecided = result.status === "final" || result.reason === "stale_nonce";
  if (isDecided || (result.reason === "nonce_conflict" && !result.retryable)) {
    recordConsumedNonce(stateDirectory, Number(transfer.nonce));
  }
  if (isDecided) {
    rmSync(sentPath, { force: true });
  }
  if (!result.retryable && existsSync(pendingPath) && readFileSync(pendingPath, "utf8").includes(id)) {
    rmSync(pendingPath);
  }
  return result.status === "final" && result.outcome === "applied";
}

try {
  process.exitCode = (await runTransfer(process.argv.slice(2))) ? 0 : 1;
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
