// Balances and statements: two proved states, and all entries of the account between them.
import { formatAddress } from "../address.js";
import { equalBytes, parseHash, parseHex, parseInteger, parseList, parseObject, requireCondition } from "../encoding.js";
import { findEpoch, type Network } from "../network.js";
import { parseTransfer, TREASURY } from "../transfer.js";
import { type AccountState, verifyAccountProof } from "./account.js";
import type { ProvedCommit } from "./epochs.js";
import { type FinalResult, getFee, MAX_PATH_LENGTH, verifyInclusion } from "./outcome.js";

const MAX_ENTRY_COUNT = 400_000;

/** The proved state of one address after the block at height. */
export interface Account {
  readonly address: string;
  readonly exists: boolean;
  readonly balance: number;
  /** The part of balance that can pay amounts and fees. */
  readonly spendableBalance: number;
  readonly entryCount: number;
  readonly height: number;
  readonly timeMs: number;
}

/** An entry of an account's history. Without a transfer, it is the treasury's entry for the fees of a block. */
export interface StatementEntry {
  readonly height: number;
  readonly index: number;
  readonly transfer?: FinalResult;
  readonly balanceChange: number;
}

/** A balance file. If it has an opening, it is a statement, whose entries lead from there to the closing. */
export interface Statement {
  readonly status: "balance";
  readonly opening?: Account;
  readonly closing: Account;
  /** The requested times at which the two states were the latest. One is absent if its state was not selected by time. */
  readonly openingCutoffMs?: number;
  readonly closingCutoffMs?: number;
  readonly entries: StatementEntry[];
  readonly thresholdPercent: number;
}

/** A cutoff of a file that has been checked. */
interface Cutoff {
  readonly time_ms?: number;
}

export function summarizeAccount(network: Network, publicKey: Uint8Array, { isGenesisAccount, ...state }: AccountState): Account {
  const lockedBalance = network.locksMinimumBalance && !isGenesisAccount ? findEpoch(network, state.height + 1).lowestMinimumBalance : 0;
  return { address: formatAddress(network, publicKey), ...state, spendableBalance: equalBytes(publicKey, TREASURY) ? 0 : Math.max(0, state.balance - lockedBalance) };
}

/** Checks the fields of a balance file against the commits that it proves. */
export class StatementVerifier {
  readonly #commits: Map<number, ProvedCommit>;
  #previousPath: Uint8Array[] = [];

  constructor(private readonly network: Network, private readonly publicKey: Uint8Array, commits: ProvedCommit[]) {
    this.#commits = new Map(commits.map((commit) => [commit.height, commit]));
  }

  verifyFields(file: Partial<Record<"state" | "earlier_state" | "entries" | "opening" | "closing", unknown>>): Statement {
    const later = this.#verifyState(file.state);
    const earlier = file.earlier_state === undefined ? later : this.#verifyState(file.earlier_state);
    const [values, expectedCount] = [parseList("entries", file.entries ?? []), later.entryCount - earlier.entryCount];
    requireCondition(values.length === expectedCount, `the file has ${values.length} entries, expected ${expectedCount}`);
    requireCondition(values.length <= MAX_ENTRY_COUNT, `the file has ${values.length} entries, expected at most ${MAX_ENTRY_COUNT}`);
    const entries = values.map((entry) => this.#verifyEntry(entry));
    for (const [position, { height, index }] of entries.entries()) {
      const previous = entries[position - 1] ?? { height: earlier.height, index: Infinity };
      const isInOrder = height <= later.height && (height - previous.height || index - previous.index) > 0;
      requireCondition(isInOrder, `the entry at height ${height}, index ${index} is repeated, out of order or out of range`);
    }
    // Retired keys may have signed the earlier state, from which the balances at the cutoffs follow.
    const derivedBalance = entries.reduce((balance, entry) => balance + entry.balanceChange, earlier.balance);
    requireCondition(derivedBalance === later.balance, `the entries lead to the balance ${derivedBalance} at height ${later.height}, expected ${later.balance}`);
    const closing = this.#deriveState(file.closing, earlier, later, later, entries);
    const { epochs, firstEpochIndex = 0 } = this.network;
    requireCondition(closing.height + 1 >= epochs[firstEpochIndex]!.firstHeight, `the state at height ${closing.height} is from before epoch ${firstEpochIndex}, at which the file starts`);
    const opening = file.opening === undefined ? undefined : this.#deriveState(file.opening, earlier, closing, earlier, entries);
    if (opening) this.#getCommit(opening.height + 1);
    return {
      status: "balance", opening: opening && summarizeAccount(this.network, this.publicKey, opening), closing: summarizeAccount(this.network, this.publicKey, closing),
      openingCutoffMs: (file.opening as Cutoff | undefined)?.time_ms, closingCutoffMs: (file.closing as Cutoff).time_ms,
      entries: entries.filter(({ height }) => opening && opening.height < height && height <= closing.height),
      thresholdPercent: [...this.#commits.values()].reduce((lowest, commit) => Math.min(lowest, commit.thresholdPercent), Infinity),
    };
  }

  #getCommit(value: unknown): ProvedCommit {
    const height = parseInteger("height", value);
    const commit = this.#commits.get(height);
    requireCondition(commit, `the file lacks the commit at height ${height}`);
    return commit;
  }

  #verifyState(value: unknown): AccountState {
    const fields = parseObject("state", value, ["commit_height", "proof"]);
    return verifyAccountProof(this.#getCommit(fields.commit_height), this.publicKey, parseHex("proof", fields.proof));
  }

  #verifyEntry(value: unknown): StatementEntry {
    const fields = parseObject("an entry", value, ["height", "index", "time_ms", "transfer", "outcome", "path", "shared_count", "collected_fees"]);
    const [commit, index] = [this.#getCommit(fields.height), parseInteger("index", fields.index)];
    const [{ height }, sharedOffset] = [commit, this.#previousPath.length - parseInteger("shared_count", fields.shared_count ?? 0)];
    requireCondition(sharedOffset >= 0, `the entry at height ${height} shares more hashes than the previous path has`);
    const path = this.#previousPath = [...parseList("path", fields.path ?? []).map((hash) => parseHash("path", hash)), ...this.#previousPath.slice(sharedOffset)];
    requireCondition(path.length <= MAX_PATH_LENGTH, `the path of the entry at height ${height} has ${path.length} hashes, expected at most ${MAX_PATH_LENGTH}`);
    requireCondition(commit.stateRoot && fields.time_ms === commit.timeMs, `the entry at height ${height} has another time than its block`);
    if (fields.transfer === undefined) {
      const balanceChange = getFee(this.network, commit) * commit.outcomeCount;
      const isFees = equalBytes(this.publicKey, TREASURY) && index === commit.outcomeCount && balanceChange > 0 && fields.collected_fees === balanceChange;
      requireCondition(isFees && fields.outcome === undefined, `the entry at height ${height} has no transfer, and is not the block's fees`);
      return { height, index, balanceChange };
    }
    const signed = parseTransfer(fields.transfer);
    const transfer = verifyInclusion(this.network, commit, { transfer: signed, outcome: fields.outcome, index, path });
    const amount = transfer.outcome === "applied" ? transfer.amount : 0;
    const [credit, isSender] = [equalBytes(signed.recipient, this.publicKey) ? amount : 0, equalBytes(signed.sender, this.publicKey)];
    requireCondition((isSender || credit > 0) && fields.collected_fees === undefined, `transfer ${transfer.id} is not in the history of the account`);
    return { height, index, transfer, balanceChange: isSender ? credit - amount - transfer.fee : credit };
  }

  /** Returns the state at a cutoff from earlier to later. nearest is that of a cutoff without a time. */
  #deriveState(value: unknown, earlier: AccountState, later: AccountState, nearest: AccountState, entries: StatementEntry[]): AccountState {
    const cutoff = parseObject("a cutoff", value, ["time_ms", "height", "balance"]);
    const height = parseInteger("height", cutoff.height);
    let state = nearest;
    if (cutoff.time_ms !== undefined) {
      const [cutoffMs, timeMs] = [parseInteger("time_ms", cutoff.time_ms), height === 0 ? 0 : this.#getCommit(height).timeMs];
      const isLast = cutoffMs > 0 && this.#getCommit(Math.max(height, 1)).stateRoot && timeMs <= cutoffMs && this.#getCommit(height + 1).timeMs > cutoffMs;
      requireCondition(isLast, `block ${height} is not the last one at the time ${cutoffMs}`);
      // The time of the build is rounded down to seconds.
      const { predecessorChainId, createdAtMs } = this.network;
      requireCondition(height > 0 || !predecessorChainId || (createdAtMs !== 0 && cutoffMs >= createdAtMs + 1000),
        `the time ${cutoffMs} is before the genesis of this chain, so only the exported chain has its balance`);
      const applied = entries.filter((entry) => entry.height <= height);
      state = {
        ...earlier, height, timeMs, exists: earlier.exists || applied.length > 0 || (equalBytes(this.publicKey, TREASURY) && height > 0),
        entryCount: earlier.entryCount + applied.length, balance: applied.reduce((balance, entry) => balance + entry.balanceChange, earlier.balance),
      };
    }
    requireCondition(earlier.height <= height && height <= later.height && height === state.height, `the proved states do not show the state at height ${height}`);
    requireCondition(cutoff.balance === state.balance, `the file states another balance at height ${height} than the proved ${state.balance}`);
    return state;
  }
}
