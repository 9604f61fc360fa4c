import { Code, ConnectError } from "@connectrpc/connect";

import { parseAddress } from "./address.js";
import { ChainReader } from "./chain.js";
import { type DepositOptions, type DepositPage, DepositReader } from "./deposits.js";
import type { Signer } from "./ed25519.js";
import { bytesToHex, parseHash, parseInteger, requireCondition } from "./encoding.js";
import { decodeInclusion } from "./history.js";
import { LatestStateReader } from "./latest.js";
import { type Network, parseThreshold } from "./network.js";
import { NodeSet, RETRY_DELAY_MS, waitForDuration } from "./nodes.js";
import { decodeRecord, encodeRecord, parsePayment, type Payment, type PaymentStore, type PaymentTerms } from "./payment.js";
import { PaymentWindow } from "./payment-window.js";
import { encodeProofFile } from "./proof/file.js";
import { verifyInclusion } from "./proof/outcome.js";
import { type Account, summarizeAccount } from "./proof/statement.js";
import { type Result, Submitter } from "./submitter.js";
import { type SignedTransfer, signTransfer, TREASURY } from "./transfer.js";

/** By default, a payment waits this long beyond one expiry window. */
const TIMEOUT_MARGIN_MS = 30_000;
const DEFAULT_MAX_BLOCK_AGE_MS = 60_000;

export interface ClientOptions {
  /** The result of parseGenesis. */
  readonly network: Network;
  /** API URLs, such as https://example.org:7701. None of them is trusted. */
  readonly nodes: readonly string[];
  /** The lowest threshold at which a result counts, from 1 to 66. The default is 33. */
  readonly thresholdPercent?: number;
  /** The age of the latest block, by the local clock, above which getAccount fails. The default is 1 minute. */
  readonly maxBlockAgeMs?: number;
  /** Replaces the global fetch, for a private certificate authority for instance. */
  readonly fetch?: typeof fetch;
}

/** Pays and reads through any number of nodes, and reports only what it has verified against the genesis. Share one: it batches and caches. */
export class Client {
  readonly network: Network;
  readonly #chain: ChainReader;
  readonly #submitter: Submitter;
  readonly #window: PaymentWindow;
  readonly #thresholdPercent: number;
  readonly #maxBlockAgeMs: number;

  constructor(options: ClientOptions) {
    this.network = options.network;
    this.#chain = new ChainReader(options.network, new NodeSet(options.nodes, options.fetch));
    this.#submitter = new Submitter(this.#chain);
    this.#window = new PaymentWindow(500 * options.network.windowSeconds);
    this.#thresholdPercent = parseThreshold(options.thresholdPercent);
    this.#maxBlockAgeMs = options.maxBlockAgeMs ?? DEFAULT_MAX_BLOCK_AGE_MS;
  }

  /**
   * Makes payment at most once, however many calls and processes repeat it with one store.
   *
   * It resends the stored transfer. If there is none, or that one is proved to have expired, it signs a new one, and sends
   * whichever transfer the store then holds. It does so once per call. Repeat the call after an error and after every status but "final".
   * The status is "unknown" once the attempt that is open after timeoutMs has ended.
   * In an overload it first waits unsigned behind the earlier payments, unless payment.expiresInSeconds is set.
   */
  async sendPayment(signer: Signer, store: PaymentStore, payment: Payment, timeoutMs = 1000 * this.network.windowSeconds + TIMEOUT_MARGIN_MS): Promise<Result> {
    const [terms, deadlineMs] = [parsePayment(this.network, signer.publicKey, payment), performance.now() + parseInteger("timeoutMs", timeoutMs)];
    let thresholdPercent = this.#thresholdPercent;
    const submitRecord = async (text: string, onRefusal?: () => void) => {
      const record = await decodeRecord(this.network, text, terms);
      thresholdPercent = Math.max(thresholdPercent, record.thresholdPercent);
      const result = await this.#submitter.submitTransfer(record.signed, thresholdPercent, deadlineMs, onRefusal);
      if (result.status !== "unknown") this.#window.recordResult();
      return result;
    };
    const stored = await store.loadRecord();
    if (stored !== undefined) {
      const result = await submitRecord(stored);
      if (result.status !== "expired") return result;
    }
    const endTurn = payment.expiresInSeconds === undefined ? await this.#window.waitForTurn(deadlineMs) : undefined;
    try {
      const signed = await this.#signPayment(signer, terms, payment, thresholdPercent, deadlineMs);
      return await submitRecord(await store.compareAndSwap(stored, encodeRecord(this.network, { signed, thresholdPercent })), endTurn);
    } finally {
      endTurn?.();
    }
  }

  async #signPayment(signer: Signer, terms: PaymentTerms, payment: Payment, thresholdPercent: number, deadlineMs: number): Promise<SignedTransfer> {
    const { expiresInSeconds = this.network.windowSeconds / 2 } = payment;
    for (;;) {
      const recent = await this.#chain.estimatePresent().catch((error: unknown) => {
        if (performance.now() >= deadlineMs) throw new Error(`nothing was sent, because no node proves a recent block time: ${String(error)}`, { cause: error });
        return waitForDuration(RETRY_DELAY_MS);
      });
      if (!recent) continue;
      await this.#chain.checkThreshold(thresholdPercent);
      const { commit, presentMs } = recent;
      const expiresAt = Math.min(Math.ceil(presentMs / 1000 + expiresInSeconds), Math.floor(commit.timeMs / 1000) + this.network.windowSeconds);
      const paymentId = crypto.getRandomValues(new BigUint64Array(1))[0]!;
      return signTransfer(this.network.chainId, { ...terms, paymentId, expiresAt, maxFee: payment.maxFee ?? this.network.epochs.at(-1)!.fee }, signer);
    }
  }

  /** Returns a proved state that reflects every transfer that was final before the call, if one of up to three nodes is honest and current. */
  async getAccount(address: string, signal?: AbortSignal): Promise<Account> {
    const [publicKey, startMs] = [parseAddress(this.network, address), Date.now()];
    const latest = await new LatestStateReader(this.#chain, publicKey, signal).fetchLatestState();
    // An earlier state that has reached a higher threshold must not replace the latest.
    await this.#chain.proveCommit(Math.max(latest.height, 1), this.#thresholdPercent);
    if (startMs - latest.timeMs > this.#maxBlockAgeMs && !(await this.#chain.isLastBlock(latest.height))) {
      throw new Error(`no responding node follows the chain: block ${latest.height} is over ${this.#maxBlockAgeMs} ms older than the local clock`);
    }
    return summarizeAccount(this.network, publicKey, latest);
  }

  /** Returns the receipt of a final transfer, which verifyProofFile and `bulrush verify` check offline. */
  async fetchProofFile(id: string, signal?: AbortSignal): Promise<string> {
    const request = { id: bytesToHex(parseHash("id", id)), thresholdPercent: this.#thresholdPercent };
    const [contents] = await this.#chain.nodeSet.queryNodes(async (node, signal) => {
      const { entry, commitChain } = await node.service.getProof(request, { signal }).catch(async (error: unknown) => {
        if (!(error instanceof ConnectError && error.code === Code.NotFound)) throw error;
        // The node may lag, so it gets a second call after the read index.
        await node.service.getAccount({ address: bytesToHex(TREASURY), waitForNewBlocks: true }, { signal });
        return node.service.getProof(request, { signal });
      });
      requireCondition(entry && commitChain?.certificate.length, "the response lacks its entry or its certificate");
      const inclusion = decodeInclusion(entry);
      const commit = await this.#chain.verifyChain(node, commitChain, this.#thresholdPercent, signal);
      const result = verifyInclusion(this.network, commit, inclusion);
      requireCondition(result.id === request.id, `the proof is that of transfer ${result.id}`);
      await this.#chain.ancestry.confirmResult(commit, result, "expiresAt" in inclusion.transfer ? inclusion.transfer.expiresAt : undefined, signal);
      return encodeProofFile(this.network, result, inclusion, commitChain);
    }, { signal });
    return contents;
  }

  /**
   * Yields each deposit once, in order, with a proof that none is omitted, and retries until options.signal ends or every node has pruned the next block.
   * For up to 100 addresses and with an archive, it downloads only their entries and states. Otherwise it filters every block.
   */
  streamDeposits(options: DepositOptions): AsyncGenerator<DepositPage, never> {
    return new DepositReader(this.#chain, this.#thresholdPercent, options).streamPages();
  }
}
