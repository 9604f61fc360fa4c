// The two ends of a transfer: its outcome in a block, and its absence from a sealed range of expired transfers.
import { compareBytes, computeHash, concatBytes, decodeBytes, Domain, encodeUnsigned, equalBytes, type Reader, requireCondition } from "../encoding.js";
import { DEFAULT_THRESHOLD_PERCENT, findEpoch, type Network } from "../network.js";
import { computeTransferId, type SignedTransfer, summarizeTransfer, type Transfer, type TransferSummary, verifyTransferSignature } from "../transfer.js";
import { SEAL_KEY_BYTES } from "./certificate.js";
import type { ProvedCommit } from "./epochs.js";

/** In the order of their numbers, from 1. Each costs the fee, and only "applied" moves the amount. */
export const OUTCOMES = ["applied", "insufficient_funds", "below_minimum_balance", "account_limit_reached"] as const;
export type Outcome = (typeof OUTCOMES)[number];

export const MAX_PATH_LENGTH = 32;
const MAX_SEGMENT_KEY_COUNT = 16;

/** The block that proves a result. */
export interface ProvedBlock {
  readonly height: number;
  /** The block time in Unix milliseconds. It is 0 before rules version 2. */
  readonly timeMs: number;
  readonly thresholdPercent: number;
}

/** A transfer that is proved to be in the finalized order. */
export interface FinalResult extends TransferSummary, ProvedBlock {
  readonly status: "final";
  readonly outcome: Outcome;
  readonly index: number;
  readonly fee: number;
}

/** A transfer that is proved never to be ordered. */
export interface ExpiredResult extends TransferSummary, ProvedBlock {
  readonly status: "expired";
}

/** What a node states about an ordered transfer. */
export interface Inclusion {
  readonly transfer: Transfer;
  readonly outcome: unknown;
  readonly index: number;
  readonly path: Uint8Array[];
}

export function readPath(reader: Reader): Uint8Array[] {
  return reader.readList(MAX_PATH_LENGTH, () => reader.readHash());
}

/** The last inner node at each depth of a path. Neighboring leaves share most, so a statement needs a fifth of the hashes. */
const recentNodes: { left: Uint8Array; right: Uint8Array; parent: Uint8Array }[] = [];

function hashChildren(depth: number, left: Uint8Array, right: Uint8Array): Uint8Array {
  const recent = recentNodes[depth];
  if (recent && equalBytes(recent.left, left) && equalBytes(recent.right, right)) return recent.parent;
  // A path can be a view of a large response.
  return (recentNodes[depth] = { left: Uint8Array.from(left), right: Uint8Array.from(right), parent: computeHash(Domain.innerNode, left, right) }).parent;
}

/** Returns the root of a tree of count leaves. */
export function computePathRoot(leaf: Uint8Array, index: number, count: number, path: Uint8Array[]): Uint8Array {
  requireCondition(index < count, `index is ${index}, expected less than ${count}`);
  let [node, usedCount] = [leaf, 0];
  for (let lastIndex = count - 1; lastIndex > 0; [index, lastIndex] = [index >>> 1, lastIndex >>> 1]) {
    if (index % 2 === 0 && index === lastIndex) continue;
    const sibling = path[usedCount++];
    requireCondition(sibling, "the Merkle path is too short");
    node = index % 2 === 0 ? hashChildren(usedCount, node, sibling) : hashChildren(usedCount, sibling, node);
  }
  requireCondition(usedCount === path.length, "the Merkle path is too long");
  return computeHash(Domain.root, encodeUnsigned(4, count), node);
}

/** Returns what the sender of each transfer in the block of commit has paid. */
export function getFee(network: Network, commit: ProvedCommit): number {
  return commit.stateRoot ? findEpoch(network, commit.height).fee : 0;
}

export function computeLeaf(id: Uint8Array, outcome: unknown): Uint8Array {
  const outcomeIndex = OUTCOMES.findIndex((name) => name === outcome);
  requireCondition(outcomeIndex >= 0, "the outcome is unknown");
  return computeHash(Domain.leaf, id, Uint8Array.of(outcomeIndex + 1));
}

export function verifyInclusion(network: Network, commit: ProvedCommit, inclusion: Inclusion): FinalResult {
  const [{ outcome, index, path }, id] = [inclusion, computeTransferId(network.chainId, inclusion.transfer)];
  const root = computePathRoot(computeLeaf(id, outcome), index, commit.outcomeCount, path);
  requireCondition(equalBytes(root, commit.outcomeRoot), `the transfer is not at height ${commit.height}, index ${index}`);
  return buildFinalResult(network, commit, id, inclusion);
}

/** Returns the result of a transfer whose leaf is under the outcome root of commit. */
export function buildFinalResult(network: Network, commit: ProvedCommit, id: Uint8Array, { transfer, outcome, index }: Omit<Inclusion, "path">): FinalResult {
  const { height, timeMs, thresholdPercent } = commit;
  // The commits of a retired set end at a known time, so its keys cannot prove a result for a later transfer.
  const isEarly = "expiresAt" in transfer && timeMs / 1000 + network.windowSeconds < transfer.expiresAt;
  requireCondition(!isEarly, `the block at height ${height} precedes the transfer's window`);
  return {
    status: "final", outcome: outcome as Outcome, ...summarizeTransfer(network, transfer, id), fee: getFee(network, commit), height, index, timeMs, thresholdPercent,
  };
}

/** An expiry permits signing the payment again, so it counts only from DEFAULT_THRESHOLD_PERCENT on. */
export async function verifyAbsence(network: Network, commit: ProvedCommit, signed: SignedTransfer, absence: Uint8Array): Promise<ExpiredResult> {
  const { height, timeMs, thresholdPercent, sealRoot } = commit;
  requireCondition(thresholdPercent >= DEFAULT_THRESHOLD_PERCENT, `the expiry reaches ${thresholdPercent}%, expected at least ${DEFAULT_THRESHOLD_PERCENT}%`);
  // Seals list only transfers without nonces, so every other one is absent.
  requireCondition(signed.nonce === undefined, "a transfer with a nonce has no expiry");
  requireCondition(timeMs / 1000 >= signed.expiresAt, `the block at height ${height} precedes the transfer's expiry`);
  await verifyTransferSignature(network.chainId, signed);
  const key = concatBytes(encodeUnsigned(8, signed.expiresAt), computeTransferId(network.chainId, signed));
  const { start, end, orderedKeys, index, count, path } = decodeBytes("expiry proof", absence, (reader) => ({
    start: reader.readBytes(SEAL_KEY_BYTES), end: reader.readBytes(SEAL_KEY_BYTES),
    orderedKeys: reader.readList(MAX_SEGMENT_KEY_COUNT, () => reader.readBytes(SEAL_KEY_BYTES)),
    index: reader.readUnsigned(4), count: reader.readUnsigned(4), path: readPath(reader),
  }));
  const root = computePathRoot(computeHash(Domain.segment, network.chainId, start, end, ...orderedKeys), index, count, path);
  requireCondition(sealRoot && equalBytes(sealRoot, root), `the expiry proof does not lead to the commit at height ${height}`);
  requireCondition(compareBytes(start, key) <= 0 && compareBytes(key, end) < 0, "the sealed range does not cover the transfer");
  requireCondition(!orderedKeys.some((orderedKey) => equalBytes(orderedKey, key)), "the seal lists the transfer as ordered");
  return { status: "expired", ...summarizeTransfer(network, signed), height, timeMs, thresholdPercent };
}
