// Signs transfers, and resends them over the JSON API until a proof shows that they are final or expired. It trusts no node.
import { Buffer } from "node:buffer";
import console from "node:console";
import { createPrivateKey, randomBytes, sign } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { formatAddress } from "./address.js";
import { isValidSignature } from "./ed25519.js";
import { parseHash, parseHex, requireCondition } from "./encoding.js";
import { computeTransferId, verifyCommitChain, verifyProof } from "./proof.js";

/**
 * @typedef {import("./proof.js").Network} Network
 * @typedef {{sender: string, recipient: string, amount: number, reference: string}} Payment with addresses in hex
 * @typedef {Payment & {payment_id: string, expires_at: number, max_fee: number}} Transfer
 * @typedef {{transfer: Transfer, signature: string}} SignedTransfer
 * @typedef {{status: string, reason?: string, outcome?: string, height?: number, threshold_percent?: number}} Result
 * @typedef {{commits?: string[], certificate: string}} CommitChain
 * @typedef {{GetTransferParameters: {commit_chain: CommitChain}, GetCommitChain: {commit_chain: CommitChain},
 *   Submit: {results: [{status: string, reason: string}]}, GetExpiryProofs: {proofs: [{height: string, absence: string}]},
 *   GetProof: {entry: {entry: {outcome: string}, height: string, index: number, path: string[]}, commit_chain: CommitChain}}} Responses
 */

const TRANSFER_SIGNATURE_DOMAIN = 0x0e;
// The PKCS #8 encoding of an Ed25519 key is this prefix followed by the seed.
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const MIN_THRESHOLD_PERCENT = 33;
const NODE_TIMEOUT_MS = 3000;
const RETRY_DELAY_MS = 250;
const TIME_SOURCE_COUNT = 3;

/**
 * @template {keyof Responses} Method
 * @param {string} nodeUrl
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>} unchecked
 */
async function callMethod(nodeUrl, method, request) {
  const response = await globalThis.fetch(`${nodeUrl}/bulrush.v1.BulrushService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    redirect: "error",
    signal: globalThis.AbortSignal.timeout(2 * NODE_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw new Error(`${method} failed with HTTP status ${response.status}: ${await response.text()}`);
  }
  return /** @type {Promise<Responses[Method]>} */ (response.json());
}

/** @param {string} base64 */
function convertToHex(base64) {
  return Buffer.from(base64, "base64").toString("hex");
}

/**
 * Returns the fields of a proof file.
 * @param {CommitChain} commitChain
 */
function convertCommitChain({ commits = [], certificate }) {
  return { commits: commits.map(convertToHex), certificate: convertToHex(certificate) };
}

/**
 * Returns the latest certified block time of a few nodes, in seconds. The local clock could be wrong.
 * @param {Network} network
 * @param {string[]} nodeUrls
 * @returns {Promise<number>}
 */
export async function readBlockTime(network, nodeUrls) {
  const errors = [];
  for (let index = 0; index < nodeUrls.length; index += TIME_SOURCE_COUNT) {
    const responses = await Promise.allSettled(nodeUrls.slice(index, index + TIME_SOURCE_COUNT).map(async (nodeUrl) => {
      const { commit_chain } = await callMethod(nodeUrl, "GetTransferParameters", { with_proof: true });
      return Number(verifyCommitChain(network, convertCommitChain(commit_chain)).commit.timeMs / 1000n);
    }));
    const times = responses.flatMap((response) => (response.status === "fulfilled" ? [response.value] : []));
    if (times.length > 0) return Math.max(...times);
    errors.push(...responses.flatMap((response) => (response.status === "rejected" ? [response.reason] : [])));
  }
  throw new Error(`no node proves a block time: ${JSON.stringify(errors.join("; "))}`);
}

/**
 * @param {Network} network
 * @param {Transfer} transfer
 */
function buildSigningMessage(network, transfer) {
  return Buffer.of(TRANSFER_SIGNATURE_DOMAIN, ...computeTransferId(network, transfer));
}

/**
 * Each call gives another payment, because of the random payment_id.
 * @param {Network} network
 * @param {string} seed
 * @param {Payment} payment
 * @param {number} expiresAt
 * @returns {SignedTransfer}
 */
export function signTransfer(network, seed, payment, expiresAt) {
  const transfer = { ...payment, payment_id: String(randomBytes(8).readBigUInt64BE()), expires_at: expiresAt, max_fee: network.fee };
  const privateKey = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, parseHash("seed", seed)]), format: "der", type: "pkcs8" });
  return { transfer, signature: sign(null, buildSigningMessage(network, transfer), privateKey).toString("hex") };
}

/**
 * Returns a final or expired result only with a valid proof.
 * @param {Network} network
 * @param {string} nodeUrl
 * @param {SignedTransfer} signed
 * @returns {Promise<Result>}
 */
async function submitToNode(network, nodeUrl, { transfer, signature }) {
  // A node accepts a recipient in hex only if its account exists.
  const recipient = formatAddress(network.chainId, parseHash("recipient", transfer.recipient));
  const response = await callMethod(nodeUrl, "Submit", { transfers: [{ ...transfer, recipient, signature }], timeout_ms: NODE_TIMEOUT_MS });
  const [{ status, reason }] = response.results;
  const id = computeTransferId(network, transfer).toString("hex");
  /** @param {import("./proof.js").ProofFile} fields */
  const verifyFields = (fields) => {
    const threshold = verifyProof(network, { chain_id: network.chainId.toString("hex"), id, transfer, ...fields });
    requireCondition(threshold >= MIN_THRESHOLD_PERCENT, `the proof reaches ${threshold}%, expected ${MIN_THRESHOLD_PERCENT}%`);
    return threshold;
  };
  if (status === "final") {
    const { entry: { entry: { outcome }, height, index, path }, commit_chain } = await callMethod(nodeUrl, "GetProof", { id });
    const threshold = verifyFields({ version: 1, outcome, height: Number(height), index, path, ...convertCommitChain(commit_chain) });
    return { status, outcome, height: Number(height), threshold_percent: threshold };
  }
  if (status === "expired") {
    const { proofs: [{ height, absence }] } = await callMethod(nodeUrl, "GetExpiryProofs", { transfers: [{ id, expires_at: transfer.expires_at }] });
    const { commit_chain } = await callMethod(nodeUrl, "GetCommitChain", { height });
    const fields = { version: 3, signature, expiry_proof: convertToHex(absence), ...convertCommitChain(commit_chain) };
    return { status, threshold_percent: verifyFields(fields) };
  }
  // A refusal describes one attempt at one node, which may have kept the transfer.
  return { status: "unknown", reason };
}

/**
 * Sends the same bytes to one node after another, until one proves a result. At deadlineMs the status is unknown.
 * @param {Network} network
 * @param {string[]} nodeUrls
 * @param {SignedTransfer} signed
 * @param {number} deadlineMs
 * @returns {Promise<Result>}
 */
export async function submitTransfer(network, nodeUrls, signed, deadlineMs) {
  // A transfer with a changed field or of another chain has another id, whose expiry says nothing about the payment.
  const { transfer, signature } = signed;
  const isValid = isValidSignature(parseHash("sender", transfer.sender), buildSigningMessage(network, transfer), parseHex("signature", signature));
  requireCondition(isValid, "the transfer is damaged, or was signed for another chain, where it may be final");
  for (let attemptCount = 0; ; attemptCount++) {
    const nodeUrl = String(nodeUrls[attemptCount % nodeUrls.length]);
    const result = await submitToNode(network, nodeUrl, signed).catch((error) => {
      console.error(`${nodeUrl}: ${JSON.stringify(String(error))}`);
      return { status: "unknown", reason: "no_proof" };
    });
    if (result.status !== "unknown" || Date.now() >= deadlineMs) return result;
    await sleep(RETRY_DELAY_MS);
  }
}
