// The stream of the deposits of a set of addresses.
import { Code, ConnectError } from "@connectrpc/connect";

import { formatAddress, parseAddress } from "./address.js";
import type { ChainReader } from "./chain.js";
import { parseHash, parseInteger, requireCondition } from "./encoding.js";
import type { PositionedEntry } from "./generated/bulrush/v1/bulrush_pb.js";
import { type ApiNode, CONFIRMATION_COUNT, RETRY_DELAY_MS, shuffleNodes, waitForDuration } from "./nodes.js";
import { type FinalResult, type Inclusion, verifyInclusion } from "./proof/outcome.js";
import { buildNonceTransfer } from "./transfer.js";

const MAX_ADDRESS_COUNT = 10_000;
/** The time for which a node holds a request that has no deposit yet. */
const WAIT_MS = 2000;
const PAGE_TIMEOUT_MS = 30_000;

/** A position in the finalized order. */
export interface Position {
  readonly height: number;
  readonly index: number;
}

export interface DepositOptions {
  /** 1 to 10,000 Bech32m addresses. */
  readonly addresses: readonly string[];
  /** The next of the last stored page. The default is the first block, which takes an archive node. */
  readonly from?: Position;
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

function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.index - right.index;
}

function isPruned(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.OutOfRange;
}

export function decodeInclusion({ entry, index, path }: PositionedEntry): Inclusion {
  requireCondition(entry?.transfer, "an entry lacks its transfer");
  const { sender, recipient, amount, nonce, paymentId, expiresAt, maxFee, reference } = entry.transfer;
  const common = { sender: parseHash("sender", sender), recipient: parseHash("recipient", recipient), amount: parseInteger("amount", amount) };
  const transfer = nonce === undefined
    ? { ...common, paymentId, reference, expiresAt: parseInteger("expires_at", expiresAt), maxFee: parseInteger("max_fee", maxFee) }
    : buildNonceTransfer(common, parseInteger("nonce", nonce));
  return { transfer, outcome: entry.outcome, index, path: path.map((hash) => parseHash("path", hash)) };
}

export class DepositReader {
  readonly #addresses: Set<string>;

  constructor(private readonly chain: ChainReader, private readonly thresholdPercent: number, private readonly options: DepositOptions) {
    const count = options.addresses.length;
    requireCondition(count >= 1 && count <= MAX_ADDRESS_COUNT, `addresses has ${count} elements, expected 1 to ${MAX_ADDRESS_COUNT}`);
    this.#addresses = new Set(options.addresses.map((text) => formatAddress(chain.network, parseAddress(chain.network, text))));
  }

  async *streamPages(): AsyncGenerator<DepositPage, never> {
    const { from = { height: 1, index: 0 }, signal, onRetry } = this.options;
    let next = { height: parseInteger("from.height", from.height), index: parseInteger("from.index", from.index) };
    for (;;) {
      const page = await this.#confirmPage(next).catch((error: unknown) => {
        if (signal?.aborted || (error instanceof AggregateError && error.errors.every(isPruned))) throw error;
        onRetry?.(error);
      });
      if (page) {
        next = page.next;
        yield page;
      } else {
        await waitForDuration(RETRY_DELAY_MS, signal);
      }
    }
  }

  /** No proof shows that a node's page is complete, so this merges those of several, as far as all of them reach. */
  async #confirmPage(from: Position): Promise<DepositPage> {
    const { nodeSet } = this.chain;
    const countRequiredPages = (prunedCount: number) => Math.min(CONFIRMATION_COUNT, Math.floor((nodeSet.nodes.length - prunedCount) / 2) + 1);
    let requiredCount = countRequiredPages(0);
    const verified = new Map<string, FinalResult>();
    const ends = await nodeSet.queryNodes((node, signal) => this.#readPage(node, from, verified, signal), {
      // With a fixed order, one node could hold the stream back with short pages.
      candidates: nodeSet.listCandidates(shuffleNodes(nodeSet.nodes)),
      signal: this.options.signal, initialCount: requiredCount, hedgeDelayMs: 1.5 * WAIT_MS, stragglerTimeoutMs: PAGE_TIMEOUT_MS,
      isComplete: (values, errors) => values.length >= (requiredCount = countRequiredPages(errors.filter(isPruned).length)),
    });
    if (ends.length < requiredCount) throw new Error(`${ends.length} nodes have served the deposits from height ${from.height}, expected ${requiredCount}`);
    const [next] = ends.sort(comparePositions);
    return { deposits: [...verified.values()].filter((deposit) => comparePositions(deposit, next) < 0).sort(comparePositions), next };
  }

  /** Adds the deposits of node to verified, which is keyed by position so that each is checked once. It returns the end of the page. */
  async #readPage(node: ApiNode, from: Position, verified: Map<string, FinalResult>, signal: AbortSignal): Promise<Position> {
    const { thresholdPercent } = this;
    const response = await node.service.readDeposits({
      addresses: [...this.#addresses], from: { height: BigInt(from.height), index: from.index }, thresholdPercent, waitMs: WAIT_MS, withPath: true,
    }, { signal });
    const next = { height: parseInteger("next.height", response.next?.height), index: response.next?.index ?? 0 };
    if (comparePositions(next, from) <= 0) throw new Error(`the node has no final block at height ${from.height}`);
    // One certificate usually covers the next heights too, so the proofs are fetched in sequence.
    for (const entry of response.entries) {
      signal.throwIfAborted();
      const commit = await this.chain.proveCommit(parseInteger("height", entry.height), thresholdPercent, node);
      const key = `${commit.height} ${entry.index}`;
      if (verified.has(key)) continue;
      const deposit = verifyInclusion(this.chain.network, commit, decodeInclusion(entry));
      const isRequested = deposit.outcome === "applied" && deposit.sender !== deposit.recipient && this.#addresses.has(deposit.recipient);
      requireCondition(isRequested && comparePositions(from, deposit) <= 0, `transfer ${deposit.id} is no requested deposit`);
      verified.set(key, deposit);
    }
    return next;
  }
}
