// The complete history of one account, from an archive: as many proved entries as the counts of two proved states differ.
import { Code, ConnectError } from "@connectrpc/connect";

import { findMinLinkedHeight } from "./ancestry.js";
import type { ChainReader } from "./chain.js";
import { bytesToHex, equalBytes, parseHash, parseInteger, requireCondition } from "./encoding.js";
import type { AccountProof, PositionedEntry } from "./generated/bulrush/v1/bulrush_pb.js";
import { findEpoch, findOldestTrusted } from "./network.js";
import type { ApiNode } from "./nodes.js";
import { type AccountState, verifyAccountProof } from "./proof/account.js";
import { type FinalResult, type Inclusion, verifyInclusion } from "./proof/outcome.js";
import { decodeTransferMessage } from "./transfer.js";

const PAGE_LENGTH = 1000;
/** A history with more entries up to the next state of all accounts ends at the archive's nearer sample of its account. */
const MAX_UNSAMPLED_ENTRY_COUNT = 8192;
/** The time for which an archive may wait for a height. */
const STATE_TIMEOUT_MS = 5000;

/** A position in the finalized order. */
export interface Position {
  readonly height: number;
  readonly index: number;
  /** In hex. The next of a page has it. Store it too, because heights start again on the successor of an exported chain. */
  readonly chainId?: string;
}

/** All entries of an account from some height up to that of state. */
export interface History {
  readonly state: AccountState;
  readonly entries: FinalResult[];
}

export function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.index - right.index;
}

export function decodeInclusion({ entry, index, path }: PositionedEntry): Inclusion {
  return { transfer: decodeTransferMessage(entry?.transfer), outcome: entry?.outcome, index, path: path.map((hash) => parseHash("path", hash)) };
}

/** Reads the history of one account from one node. */
export class HistoryReader {
  constructor(
    private readonly chain: ChainReader, private readonly thresholdPercent: number, private readonly node: ApiNode, private readonly signal: AbortSignal,
  ) {}

  /** Returns the entries from height up to the next provable state from minEndHeight on. known, if given, reaches at least the height before. */
  async extendHistory(publicKey: Uint8Array, height: number, known?: History, minEndHeight = height, maxEntryCount = Infinity): Promise<History> {
    const fetchStates = (enclosedHeight: number) => (
      this.node.service.getAccountProofs({ address: bytesToHex(publicKey), height: BigInt(enclosedHeight) }, { signal: this.signal, timeoutMs: STATE_TIMEOUT_MS }));
    const states = await fetchStates(minEndHeight);
    let later = await this.#verifyState(publicKey, states.later);
    if (!known) {
      const earlier = await fetchStates(height - 1).then(({ earlier, earlierSample }) => earlierSample ?? earlier);
      if (!earlier) throw new Error(`the node has no entry count below height ${height}`);
      // With leaked keys, a false count or entry in their epoch could hide a later entry.
      const { network } = this.chain;
      const minHeight = Math.max(Math.min(findOldestTrusted(network).firstHeight, findEpoch(network, height).firstHeight), findMinLinkedHeight(network, height));
      const requireMinHeight = (stateHeight: number) => {
        if (stateHeight < minHeight) throw new Error(`the nearest provable state is at height ${stateHeight}, expected at least ${minHeight}`);
      };
      requireMinHeight(parseInteger("commit_height", earlier.commitHeight));
      known = { state: await this.#verifyState(publicKey, earlier), entries: [] };
      requireCondition(known.state.height < height, `the state at height ${known.state.height} is not below ${height}`);
      requireMinHeight(known.state.height);
    }
    if (states.laterSample && later.entryCount - known.state.entryCount > MAX_UNSAMPLED_ENTRY_COUNT) later = await this.#verifyState(publicKey, states.laterSample);
    requireCondition(later.height >= minEndHeight, `the state at height ${later.height} is below ${minEndHeight}`);
    if (later.entryCount - known.state.entryCount > maxEntryCount) throw new ConnectError(`the history has over ${maxEntryCount} entries`, Code.FailedPrecondition);
    const entries = [...known.entries, ...await this.#fetchEntries(publicKey, known.state, later)].filter((entry) => entry.height >= height);
    return { state: later.height > known.state.height ? later : known.state, entries };
  }

  async #verifyState(publicKey: Uint8Array, message: AccountProof | undefined): Promise<AccountState> {
    requireCondition(message, "the response lacks a state");
    const commit = await this.chain.proveCommit(Math.max(parseInteger("commit_height", message.commitHeight), 1), this.thresholdPercent, this.node);
    return verifyAccountProof(commit, publicKey, message.proof);
  }

  async #fetchEntries(publicKey: Uint8Array, earlier: AccountState, later: AccountState): Promise<FinalResult[]> {
    const [entries, expectedCount] = [[] as FinalResult[], later.entryCount - earlier.entryCount];
    let from = { height: earlier.height + 1, index: 0 };
    while (entries.length < expectedCount) {
      const page = await this.node.service.listAccountTransfers({
        address: bytesToHex(publicKey), from: { height: BigInt(from.height), index: from.index }, toHeight: BigInt(later.height), limit: PAGE_LENGTH, withPath: true,
      }, { signal: this.signal });
      requireCondition(page.entries.length > 0, `the history has ${entries.length} entries up to height ${later.height}, expected ${expectedCount}`);
      for (const message of page.entries) {
        const [position, inclusion] = [{ height: parseInteger("height", message.height), index: message.index }, decodeInclusion(message)];
        const { sender, recipient } = inclusion.transfer;
        const isCounted = equalBytes(sender, publicKey) || (equalBytes(recipient, publicKey) && inclusion.outcome === "applied");
        const isInRange = comparePositions(from, position) <= 0 && position.height <= later.height;
        requireCondition(isCounted && isInRange, `the entry at height ${position.height}, index ${position.index} does not continue the history`);
        entries.push(verifyInclusion(this.chain.network, await this.chain.proveCommit(position.height, this.thresholdPercent, this.node), inclusion));
        from = { ...position, index: position.index + 1 };
      }
    }
    requireCondition(entries.length === expectedCount || later.height < earlier.height, `the history has ${entries.length} entries up to height ${later.height}, expected ${expectedCount}`);
    return entries;
  }
}
