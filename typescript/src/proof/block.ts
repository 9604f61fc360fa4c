// Whole blocks, which show that no transfer to a set of recipients is missing.
import { bytesToHex, computeHash, decodeBytes, Domain, encodeUnsigned, equalBytes, HASH_BYTES, isZero, requireCondition } from "../encoding.js";
import type { Block } from "../generated/bulrush/v1/bulrush_pb.js";
import type { Network } from "../network.js";
import { computeTransferId, decodeTransferMessage, FIELD_BYTES, readTransfer, TRANSFER_BYTES } from "../transfer.js";
import { readCommit } from "./certificate.js";
import type { ProvedCommit } from "./epochs.js";
import { buildFinalResult, computeLeaf, type FinalResult, OUTCOMES } from "./outcome.js";

/** The size of an id and an outcome. */
const PACKED_ENTRY_BYTES = HASH_BYTES + 1;

function hasOutcomeRoot({ outcomeRoot }: ProvedCommit, leaves: Uint8Array[]): boolean {
  let level = leaves;
  while (level.length > 1) {
    level = level.flatMap((node, index, nodes) => (index % 2 === 1 ? [] : [nodes[index + 1] ? computeHash(Domain.innerNode, node, nodes[index + 1]!) : node]));
  }
  return level[0] ? equalBytes(computeHash(Domain.root, encodeUnsigned(4, leaves.length), level[0]), outcomeRoot) : isZero(outcomeRoot);
}

/** Lists the entries of a block. Only those of rules version 2 are packed, and those are decoded on demand. */
function listEntries({ chainId }: Network, { entries, packedEntries, packedTransfers }: Block) {
  if (packedTransfers.length === 0) {
    return entries.map(({ outcome, transfer: message }) => {
      const transfer = decodeTransferMessage(message);
      return { id: computeTransferId(chainId, transfer), outcome, recipient: transfer.recipient, getTransfer: () => transfer };
    });
  }
  return Array.from({ length: Math.floor(packedTransfers.length / TRANSFER_BYTES) }, (_, index) => {
    const fields = packedTransfers.subarray(index * TRANSFER_BYTES, index * TRANSFER_BYTES + FIELD_BYTES);
    return {
      id: computeHash(Domain.transferId, chainId, fields), outcome: OUTCOMES[(packedEntries[index * PACKED_ENTRY_BYTES + HASH_BYTES] ?? 0) - 1],
      recipient: fields.subarray(HASH_BYTES, 2 * HASH_BYTES), getTransfer: () => decodeBytes("transfer", fields, readTransfer),
    };
  });
}

/** Checks consecutive blocks that end with the commit last, and returns all their transfers to recipients, which are in hex. */
export function selectTransfers(network: Network, blocks: Block[], last: ProvedCommit, recipients: ReadonlySet<string>): FinalResult[] {
  let expectedHash = last.hash;
  return [...blocks].reverse().map((block) => {
    const commit = { ...decodeBytes("commit", block.commit, readCommit), thresholdPercent: last.thresholdPercent };
    requireCondition(equalBytes(commit.hash, expectedHash), `the block at height ${commit.height} differs from the certified one`);
    expectedHash = commit.previousHash;
    const entries = listEntries(network, block);
    requireCondition(hasOutcomeRoot(commit, entries.map(({ id, outcome }) => computeLeaf(id, outcome))), `the transfers at height ${commit.height} do not match the outcome root`);
    return entries.flatMap(({ id, outcome, recipient, getTransfer }, index) => (
      recipients.has(bytesToHex(recipient)) ? [buildFinalResult(network, commit, id, { transfer: getTransfer(), outcome, index })] : []));
  }).reverse().flat();
}
