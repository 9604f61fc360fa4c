// The stream of the deposits of a set of addresses.
import { type CallOptions, Code, ConnectError } from "@connectrpc/connect";

import { formatAddress, parseAddress } from "./address.js";
import type { ChainReader } from "./chain.js";
import { bytesToHex, decodeBytes, parseInteger, requireCondition } from "./encoding.js";
import { comparePositions, decodeInclusion, type History, HistoryReader, type Position } from "./history.js";
import { type ApiNode, RETRY_DELAY_MS, waitForDuration } from "./nodes.js";
import { selectTransfers } from "./proof/block.js";
import { readCommit } from "./proof/certificate.js";
import { type FinalResult, verifyInclusion } from "./proof/outcome.js";

const MAX_ADDRESS_COUNT = 10_000;
/** The time for which a node holds a request that has no deposit or block yet. */
const WAIT_MS = 2000;
/** The entry counts of up to this many addresses prove a page. */
const MAX_COUNTED_ADDRESS_COUNT = 100;
/** A count costs about as many bytes as this much of a busy network's blocks, so pages are at least that far apart. */
const PAGE_DELAY_PER_ADDRESS_MS = 10;
/** A browser has six connections to a node. */
const CONCURRENT_HISTORY_COUNT = 4;
/** The number of blocks that a stream filters after a failure of the archives, before it tries them again. */
const FALLBACK_BLOCK_COUNT = 1024;
/** A stream whose page ends with an older block does not wait for the next deposit. */
const MAX_LAG_MS = 5000;

export interface DepositOptions {
  /** 1 to 10,000 Bech32m addresses. */
  readonly addresses: readonly string[];
  /**
   * The next of the last stored page. The default is the first block, which takes an archive node.
   * The stream fails if it is of another chain, or names none on a chain with a predecessor.
   */
  readonly from?: Position;
  /**
   * Lets any one node select the deposits, which spares a large set the download of every block. It is off because that
   * node can omit a deposit for good. Set it if every node is trusted. See journal/decisions/deposits-and-statements.md.
   */
  readonly skipCompleteness?: boolean;
  /** Ends the stream with its reason. */
  readonly signal?: AbortSignal;
  /** Receives each failure after which the stream retries. */
  readonly onRetry?: (error: unknown) => void;
}

export interface DepositPage {
  /** Applied transfers from other accounts, in the finalized order. There may be none. */
  readonly deposits: FinalResult[];
  /** Where the stream resumes. Store it in one transaction with the effects of deposits. */
  readonly next: Position;
}

function isPruned(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.OutOfRange;
}

export class DepositReader {
  readonly #publicKeys: Uint8Array[];
  readonly #addresses: Set<string>;
  readonly #hexAddresses: Set<string>;
  /** One per public key, while the last page is that of the histories. */
  #histories: History[] = [];
  #fallbackEndHeight = 0;
  /** The node that has served the last page is called first. */
  #source?: ApiNode;

  constructor(private readonly chain: ChainReader, private readonly thresholdPercent: number, private readonly options: DepositOptions) {
    const count = options.addresses.length;
    requireCondition(count >= 1 && count <= MAX_ADDRESS_COUNT, `addresses has ${count} elements, expected 1 to ${MAX_ADDRESS_COUNT}`);
    this.#publicKeys = options.addresses.map((text) => parseAddress(chain.network, text));
    this.#addresses = new Set(this.#publicKeys.map((publicKey) => formatAddress(chain.network, publicKey)));
    this.#hexAddresses = new Set(this.#publicKeys.map(bytesToHex));
  }

  async *streamPages(): AsyncGenerator<DepositPage, never> {
    const { from = { height: 1, index: 0 }, signal, onRetry } = this.options;
    let next = { height: Math.max(parseInteger("from.height", from.height), 1), index: parseInteger("from.index", from.index) };
    const chainId = bytesToHex(this.chain.network.chainId);
    requireCondition((from.chainId ?? chainId) === chainId, `from.chainId is ${String(from.chainId)}, expected ${chainId}; read that chain to its end, and this one without from`);
    requireCondition(from.chainId === chainId || !this.chain.network.predecessorChainId || comparePositions(next, { height: 1, index: 0 }) === 0,
      `from has no chainId, so it may be of the exported chain; if so, omit from, and otherwise set its chainId to ${chainId}`);
    for (;;) {
      const page = await this.#readPage(next).catch((error: unknown) => {
        if (signal?.aborted || (error instanceof AggregateError && error.errors.every(isPruned))) throw error;
        onRetry?.(error);
      });
      if (page) {
        const deposits = this.#selectDeposits(page, next);
        next = page.next;
        yield { deposits, next: { ...next, chainId } };
      } else {
        await waitForDuration(RETRY_DELAY_MS, signal);
      }
    }
  }

  /** A page can have other transfers of the addresses, and has one between two of them twice. */
  #selectDeposits({ deposits, next }: DepositPage, from: Position): FinalResult[] {
    return deposits
      .filter(({ outcome, sender, recipient }) => outcome === "applied" && sender !== recipient && this.#addresses.has(recipient))
      .filter((deposit) => comparePositions(from, deposit) <= 0 && comparePositions(deposit, next) < 0)
      .sort(comparePositions).filter((deposit, index, sorted) => deposit.id !== sorted[index - 1]?.id);
  }

  async #readPage(from: Position): Promise<DepositPage> {
    if (this.options.skipCompleteness) return this.#queryNodes((node, signal) => this.#readSelection(node, from, signal));
    if (this.#publicKeys.length <= MAX_COUNTED_ADDRESS_COUNT && from.height > this.#fallbackEndHeight) {
      try {
        return await this.#readHistories(from);
      } catch {
        // Blocks prove the same, and their query reports why no node serves the stream.
        [this.#histories, this.#fallbackEndHeight] = [[], from.height + FALLBACK_BLOCK_COUNT];
      }
    }
    return this.#queryNodes((node, signal) => this.#readBlocks(node, from, signal));
  }

  async #queryNodes<Value>(call: (node: ApiNode, signal: AbortSignal) => Promise<Value>): Promise<Value> {
    const [{ nodeSet }, { signal }] = [this.chain, this.options];
    const candidates = nodeSet.listCandidates(this.#source ? [this.#source, ...nodeSet.nodes] : nodeSet.nodes);
    const [response] = await nodeSet.queryNodes(async (node, signal) => ({ node, value: await call(node, signal) }), { candidates, signal, hedgeDelayMs: 1.5 * WAIT_MS });
    this.#source = response.node;
    return response.value;
  }

  /** Returns the entries of all addresses up to the next state that an archive can prove. */
  async #readHistories(from: Position): Promise<DepositPage> {
    const [known, { signal }] = [this.#histories, this.options];
    if (this.#source && known[0] && Date.now() - known[0].state.timeMs < MAX_LAG_MS) {
      await waitForDuration(known.length * PAGE_DELAY_PER_ADDRESS_MS, signal);
      // The call only waits for a deposit, so its response needs no check.
      await this.#requestSelection(this.#source, from, false, { signal, timeoutMs: 2 * WAIT_MS }).catch(() => undefined);
    }
    const histories: History[] = [];
    while (histories.length < this.#publicKeys.length) {
      // The first query alone finds the archive.
      const offset = histories.length;
      const publicKeys = this.#publicKeys.slice(offset, offset === 0 ? 1 : offset + CONCURRENT_HISTORY_COUNT);
      histories.push(...await Promise.all(publicKeys.map((publicKey, index) => this.#queryNodes((node, signal) => (
        new HistoryReader(this.chain, this.thresholdPercent, node, signal).extendHistory(publicKey, from.height, known[offset + index]))))));
    }
    this.#histories = histories;
    return { deposits: histories.flatMap(({ entries }) => entries), next: { height: Math.min(...histories.map(({ state }) => state.height)) + 1, index: 0 } };
  }

  async #readBlocks(node: ApiNode, { height }: Position, signal: AbortSignal): Promise<DepositPage> {
    const range = { fromHeight: BigInt(height), thresholdPercent: this.thresholdPercent, withTransfers: true, packed: true };
    const { blocks } = await node.service.readBlocks({ range, waitMs: WAIT_MS, omitFinalHeight: true }, { signal });
    if (blocks.length === 0) throw new Error(`the node has no final block at height ${height}`);
    const last = await this.chain.proveCommit(height + blocks.length - 1, this.thresholdPercent, node);
    const deposits = selectTransfers(this.chain.network, blocks, last, this.#hexAddresses);
    if (blocks.length > 1) await this.chain.ancestry.confirmCommits(node, blocks.map(({ commit }) => decodeBytes("commit", commit, readCommit)), signal);
    return { deposits, next: { height: last.height + 1, index: 0 } };
  }

  #requestSelection(node: ApiNode, { height, index }: Position, withPath: boolean, options: CallOptions) {
    const request = { addresses: [...this.#hexAddresses], from: { height: BigInt(height), index }, thresholdPercent: this.thresholdPercent, waitMs: WAIT_MS, withPath };
    return node.service.readDeposits(request, options);
  }

  async #readSelection(node: ApiNode, from: Position, signal: AbortSignal): Promise<DepositPage> {
    const response = await this.#requestSelection(node, from, true, { signal });
    const page = { deposits: [] as FinalResult[], next: { height: parseInteger("next.height", response.next?.height), index: response.next?.index ?? 0 } };
    if (comparePositions(page.next, from) <= 0) throw new Error(`the node has no final block at height ${from.height}`);
    // One certificate usually covers the next heights too, so the proofs are fetched in sequence.
    for (const entry of response.entries) {
      const commit = await this.chain.proveCommit(parseInteger("height", entry.height), this.thresholdPercent, node);
      page.deposits.push(verifyInclusion(this.chain.network, commit, decodeInclusion(entry)));
    }
    return page;
  }
}
