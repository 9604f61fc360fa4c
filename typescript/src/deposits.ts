// The stream of the deposits of a set of addresses.
import { type CallOptions, Code, ConnectError } from "@connectrpc/connect";

import { formatAddress, parseAddress } from "./address.js";
import type { ChainReader } from "./chain.js";
import { bytesToHex, decodeBytes, parseInteger, requireCondition } from "./encoding.js";
import { comparePositions, decodeInclusion, type History, HistoryReader, type Position } from "./history.js";
import { LatestStateReader } from "./latest.js";
import { type ApiNode, linkSignal, RETRY_DELAY_MS, runWithTimeout, waitForDuration } from "./nodes.js";
import { selectTransfers } from "./proof/block.js";
import { readCommit } from "./proof/certificate.js";
import type { ProvedCommit } from "./proof/epochs.js";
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
/** A stream lags if its last page ends with an older block. */
const MAX_LAG_MS = 5000;
/** The histories of a lagging stream must cover this many blocks, which doubles while they have few entries. */
const MIN_CATCH_UP_LENGTH = 1024;
/** A page with more entries fails, since the blocks are then quicker and need less memory. */
const MAX_PAGE_ENTRY_COUNT = 2 ** 16;
/** The longest time for which the blocks leave the link to the histories. */
const MAX_BLOCK_PAUSE_MS = 60_000;
const FINAL_HEIGHT_TIMEOUT_MS = 5000;
/** A stream whose blocks are older than this tries another node that often, because its own may be throttling it. */
const SOURCE_REVIEW_INTERVAL_MS = 2000;
const LAGGING_HEDGE_DELAY_MS = 1000;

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

interface BlockPage extends DepositPage {
  /** The time of the last block. */
  readonly timeMs: number;
}

/** The running query for the histories from firstHeight on. */
interface HistoryAttempt {
  readonly firstHeight: number;
  readonly length: number;
  readonly controller: AbortController;
  /** Resolves without a value after a failure. The blocks prove the same, and their query reports why no node serves the stream. */
  readonly histories: Promise<History[] | undefined>;
}

function isPrunedEverywhere(error: unknown): boolean {
  return error instanceof AggregateError && error.errors.every((cause) => cause instanceof ConnectError && cause.code === Code.OutOfRange);
}

export class DepositReader {
  readonly #publicKeys: Uint8Array[];
  readonly #addresses: Set<string>;
  readonly #hexAddresses: Set<string>;
  /** One per public key, while the last page is that of the histories. */
  #histories: History[] = [];
  #fallbackEndHeight = 0;
  #attempt?: HistoryAttempt;
  #catchUpLength = MIN_CATCH_UP_LENGTH;
  #finalHeight = 0;
  /** The time of the last page's last block. */
  #pageTimeMs = Infinity;
  /** The lowest lag of the current run of lagging pages of blocks, and the time of that measurement. */
  #lagTrend?: { readonly minLagMs: number; readonly measuredAtMs: number };
  /** No blocks are read beside the histories before this time. */
  #blockPauseEndMs = 0;
  #reviewedAtMs = performance.now();
  /** The node that has given the last response of a kind is called first. */
  readonly #sources: { histories?: ApiNode; pages?: ApiNode } = {};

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
    try {
      for (;;) {
        const page = await this.#readPage(next).catch((error: unknown) => {
          if (signal?.aborted || isPrunedEverywhere(error)) throw error;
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
    } finally {
      this.#attempt?.controller.abort();
    }
  }

  /** A page can have other transfers of the addresses, and has one between two of them twice. */
  #selectDeposits({ deposits, next }: DepositPage, from: Position): FinalResult[] {
    return deposits
      .filter(({ outcome, sender, recipient }) => outcome === "applied" && sender !== recipient && this.#addresses.has(recipient))
      .filter((deposit) => comparePositions(from, deposit) <= 0 && comparePositions(deposit, next) < 0)
      .sort(comparePositions).filter((deposit, index, sorted) => deposit.id !== sorted[index - 1]?.id);
  }

  /** Returns the page of the histories, or that of the blocks if those are late or fail. So neither source can hold back the other. */
  async #readPage(from: Position): Promise<DepositPage> {
    const { skipCompleteness, signal } = this.options;
    if (skipCompleteness) return this.#queryNodes("pages", (node, signal) => this.#readSelection(node, from, signal), signal);
    if (this.#attempt && from.height >= this.#attempt.firstHeight + Math.max(this.#attempt.length, MIN_CATCH_UP_LENGTH)) this.#endAttempt(this.#attempt, from);
    let hedgeDelayMs = Math.max(0, this.#blockPauseEndMs - performance.now());
    if (!this.#attempt && this.#publicKeys.length <= MAX_COUNTED_ADDRESS_COUNT && from.height >= this.#fallbackEndHeight) {
      const isLagging = Date.now() - this.#pageTimeMs > MAX_LAG_MS;
      if (!isLagging) await this.#waitForDeposit(from);
      if (!isLagging || this.#histories.length > 0) hedgeDelayMs = Math.max(hedgeDelayMs, WAIT_MS + 3 * this.#publicKeys.length * PAGE_DELAY_PER_ADDRESS_MS);
      const [length, controller] = [isLagging ? this.#catchUpLength : 1, new AbortController()];
      const histories = this.#readHistories(from.height, length, performance.now() + hedgeDelayMs, linkSignal(controller, signal)).catch(() => {
        if (!controller.signal.aborted) this.#catchUpLength = MIN_CATCH_UP_LENGTH;
        return undefined;
      });
      this.#attempt = { firstHeight: from.height, length, controller, histories };
    }
    const [attempt, blockQuery] = [this.#attempt, new AbortController()];
    const blockSignal = linkSignal(blockQuery, signal);
    const historyResult = attempt?.histories.then((histories) => ({ histories }));
    try {
      const hedge = hedgeDelayMs > 0 && waitForDuration(hedgeDelayMs, blockSignal).then(() => undefined, () => undefined);
      let result: Awaited<typeof historyResult> | false = await Promise.race([historyResult, hedge]);
      let blocks: Promise<BlockPage> | undefined;
      if (attempt && !result) {
        blocks = this.#queryBlocks(from, blockSignal);
        result = await Promise.race([historyResult, blocks.then(() => undefined, (error: unknown) => (isPrunedEverywhere(error) ? historyResult : undefined))]);
      }
      if (attempt && result) {
        const { histories = [] } = result;
        const endHeight = Math.min(...histories.map(({ state }) => state.height));
        this.#endAttempt(attempt, from);
        if (histories.length > 0 && endHeight >= from.height) {
          [this.#histories, this.#pageTimeMs, this.#fallbackEndHeight] = [histories, Math.min(...histories.map(({ state }) => state.timeMs)), 0];
          this.#lagTrend = undefined;
          return { deposits: histories.flatMap(({ entries }) => entries), next: { height: endHeight + 1, index: 0 } };
        }
      }
      const { timeMs, ...page } = await (blocks ?? this.#queryBlocks(from, blockSignal));
      [this.#histories, this.#pageTimeMs] = [[], timeMs];
      this.#updateLagTrend();
      return page;
    } finally {
      blockQuery.abort();
    }
  }

  /** Blocks that are slower than the chain may fill the link, so they pause for the histories as long as their lag has grown. */
  #updateLagTrend(): void {
    const [lagMs, nowMs] = [Date.now() - this.#pageTimeMs, performance.now()];
    // The first lagging page only starts the trend: after a stall of the chain, even the latest block is old.
    if (!this.#lagTrend || lagMs <= this.#lagTrend.minLagMs || this.#lagTrend.minLagMs <= MAX_LAG_MS) {
      this.#lagTrend = { minLagMs: lagMs, measuredAtMs: nowMs };
    } else if (lagMs - this.#lagTrend.minLagMs > MAX_LAG_MS) {
      this.#blockPauseEndMs = nowMs + Math.min(nowMs - this.#lagTrend.measuredAtMs, MAX_BLOCK_PAUSE_MS);
      [this.#lagTrend, this.#fallbackEndHeight] = [undefined, 0];
    }
  }

  #endAttempt({ controller }: HistoryAttempt, { height }: Position): void {
    controller.abort();
    [this.#attempt, this.#fallbackEndHeight] = [undefined, height + FALLBACK_BLOCK_COUNT];
  }

  async #queryNodes<Value>(
    kind: "histories" | "pages", call: (node: ApiNode, signal: AbortSignal) => Promise<Value>, signal?: AbortSignal, hedgeDelayMs = 1.5 * WAIT_MS, firstNodes: ApiNode[] = [],
  ): Promise<Value> {
    const [{ nodeSet }, source] = [this.chain, this.#sources[kind]];
    const candidates = nodeSet.listCandidates([...firstNodes, ...(source ? [source] : []), ...nodeSet.nodes]);
    const options = { candidates, signal, hedgeDelayMs, retriesFailedNodes: kind === "pages" };
    const [response] = await nodeSet.queryNodes(async (node, signal) => ({ node, value: await call(node, signal) }), options);
    this.#sources[kind] = response.node;
    return response.value;
  }

  async #waitForDeposit(from: Position): Promise<void> {
    const [source, { signal }] = [this.#sources.histories, this.options];
    if (!source || this.#histories.length === 0) return;
    await waitForDuration(this.#histories.length * PAGE_DELAY_PER_ADDRESS_MS, signal);
    // The call only waits for a deposit, so its response needs no check.
    await this.#requestSelection(source, from, false, { signal, timeoutMs: 2 * WAIT_MS }).catch(() => undefined);
  }

  /**
   * Returns the entries of all addresses from firstHeight up to a state that an archive can prove. That is at least length
   * blocks later, or at the final height, so that an archive cannot hold back the stream with short pages.
   */
  async #readHistories(firstHeight: number, length: number, hedgeAtMs: number, signal: AbortSignal): Promise<History[]> {
    const [known, histories] = [this.#histories, [] as History[]];
    if (length > 1 && this.#finalHeight < firstHeight) {
      const latest = runWithTimeout(FINAL_HEIGHT_TIMEOUT_MS, signal, (signal) => new LatestStateReader(this.chain, this.#publicKeys[0]!, signal).fetchLatestState());
      this.#finalHeight = await latest.then(({ height }) => height, () => 0); // Without it, the page ends at the next state.
    }
    if (length > 1 && firstHeight + length <= this.#finalHeight) this.#catchUpLength = 2 * length;
    const minEndHeight = Math.max(firstHeight, Math.min(firstHeight + length - 1, this.#finalHeight));
    for (let entryCount = 0; histories.length < this.#publicKeys.length;) {
      // The first query alone finds the archive. That divides its budget among the open calls, so the histories get only one beside that of the blocks.
      const offset = histories.length;
      const publicKeys = this.#publicKeys.slice(offset, offset + (offset === 0 || performance.now() >= hedgeAtMs ? 1 : CONCURRENT_HISTORY_COUNT));
      histories.push(...await Promise.all(publicKeys.map((publicKey, index) => this.#queryNodes("histories", (node, signal) => (
        new HistoryReader(this.chain, this.thresholdPercent, node, signal)
          .extendHistory(publicKey, firstHeight, known[offset + index], minEndHeight, MAX_PAGE_ENTRY_COUNT - entryCount)), signal))));
      entryCount = histories.reduce((count, { entries }) => count + entries.length, 0);
      if (length > 1 && entryCount >= MAX_PAGE_ENTRY_COUNT / 2) this.#catchUpLength = length;
    }
    return histories;
  }

  #queryBlocks(from: Position, signal: AbortSignal): Promise<BlockPage> {
    const [isLagging, firstNodes] = [Date.now() - this.#pageTimeMs > SOURCE_REVIEW_INTERVAL_MS, [] as ApiNode[]];
    if (isLagging && performance.now() - this.#reviewedAtMs > SOURCE_REVIEW_INTERVAL_MS) {
      const others = this.chain.nodeSet.nodes.filter((node) => node !== this.#sources.pages);
      firstNodes.push(...others.splice(Math.floor(Math.random() * others.length), 1));
      this.#reviewedAtMs = performance.now();
    }
    return this.#queryNodes("pages", (node, signal) => this.#readBlocks(node, from, signal), signal, isLagging ? LAGGING_HEDGE_DELAY_MS : undefined, firstNodes);
  }

  async #readBlocks(node: ApiNode, { height }: Position, signal: AbortSignal): Promise<BlockPage> {
    const range = { fromHeight: BigInt(height), thresholdPercent: this.thresholdPercent, withTransfers: true, packed: true };
    let { blocks } = await node.service.readBlocks({ range, waitMs: WAIT_MS, omitFinalHeight: true }, { signal });
    if (blocks.length === 0) throw new Error(`the node has no final block at height ${height}`);
    const last = await this.#proveLastBlock(node, height, height + blocks.length - 1);
    blocks = blocks.slice(0, last.height - height + 1);
    const deposits = selectTransfers(this.chain.network, blocks, last, this.#hexAddresses);
    if (blocks.length > 1) await this.chain.ancestry.confirmCommits(node, blocks.map(({ commit }) => decodeBytes("commit", commit, readCommit)), signal);
    return { deposits, next: { height: last.height + 1, index: 0 }, timeMs: last.timeMs };
  }

  /** Returns the commit at lastHeight, or a lower one of the page if a change is certified below the threshold, which must not hide the earlier blocks. */
  async #proveLastBlock(node: ApiNode, firstHeight: number, lastHeight: number): Promise<ProvedCommit> {
    return this.chain.proveCommit(lastHeight, this.thresholdPercent, node).catch((error: unknown) => {
      const limitedHeight = this.chain.network.epochs.find(({ thresholdLimit }) => thresholdLimit < this.thresholdPercent)?.firstHeight ?? 0;
      if (limitedHeight <= firstHeight || lastHeight === firstHeight) throw error;
      return this.#proveLastBlock(node, firstHeight, limitedHeight <= lastHeight ? limitedHeight - 1 : Math.floor((firstHeight + lastHeight) / 2));
    });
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
      const position = { height: parseInteger("height", entry.height), index: entry.index };
      const commit = await this.chain.proveCommit(position.height, this.thresholdPercent, node).catch((error: unknown) => {
        // A deposit after a limiting change must not hide the earlier ones.
        if (this.chain.network.epochs.at(-1)!.thresholdLimit >= this.thresholdPercent || comparePositions(position, from) <= 0) throw error;
      });
      if (!commit) return { ...page, next: position };
      page.deposits.push(verifyInclusion(this.chain.network, commit, decodeInclusion(entry)));
    }
    return page;
  }
}
