// Resends a signed transfer until a proof shows that it is final or expired.
import type { ChainReader } from "./chain.js";
import { bytesToHex, concatBytes, HASH_BYTES, parseInteger, Reader, requireCondition } from "./encoding.js";
import { ExpiryQueue } from "./expiry-queue.js";
import type { TaggedResult } from "./generated/bulrush/v1/bulrush_pb.js";
import { DEFAULT_THRESHOLD_PERCENT } from "./network.js";
import { type ApiNode, RETRY_DELAY_MS, waitForDuration } from "./nodes.js";
import { type ExpiredResult, type FinalResult, MAX_PATH_LENGTH, OUTCOMES, verifyAbsence, verifyInclusion } from "./proof/outcome.js";
import { computeTransferId, encodeTransfer, type SignedTransfer, summarizeTransfer, type TransferSummary } from "./transfer.js";

/** The time after which a transfer without a result goes to the next node. */
const ATTEMPT_TIMEOUT_MS = 3000;
const MAX_BATCH_LENGTH = 1024;
/** A browser has 6 connections per host with HTTP/1.1, and the proofs need some of them. */
const MAX_OPEN_BATCH_COUNT = 3;
const MAX_RETRY_DELAY_MS = 2000;
/** These concern the node, so the client's other transfers should leave it too. */
const NODE_REASONS = ["timeout", "no_quorum", "catching_up", "halted"];

/** No proof arrived in time. The transfer may be final already, or become final later. */
export interface UnknownResult extends TransferSummary {
  readonly status: "unknown";
  /** The last refusal or failure. It has no proof, and it can hold a node's text. */
  readonly reason: string;
}

export type Result = FinalResult | ExpiredResult | UnknownResult;

interface Attempt {
  readonly encoded: Uint8Array;
  readonly deadlineMs: number;
  readonly resolve: (result: TaggedResult) => void;
  readonly reject: (error: unknown) => void;
}

/** Joins the concurrent attempts for one node and threshold into few calls. */
class BatchQueue {
  readonly #waiting: Attempt[] = [];
  #openCount = 0;

  constructor(private readonly node: ApiNode, private readonly thresholdPercent: number) {}

  sendTransfer(encoded: Uint8Array, deadlineMs: number): Promise<TaggedResult> {
    return new Promise((resolve, reject) => {
      if (this.#waiting.push({ encoded, deadlineMs, resolve, reject }) === 1) setTimeout(() => this.#startBatches());
    });
  }

  #startBatches(): void {
    while (this.#waiting.length > 0 && this.#openCount < MAX_OPEN_BATCH_COUNT) void this.#runBatch(this.#waiting.splice(0, MAX_BATCH_LENGTH));
  }

  async #runBatch(batch: Attempt[]): Promise<void> {
    this.#openCount++;
    const remainingMs = Math.max(...batch.map((attempt) => attempt.deadlineMs)) - performance.now();
    const timeoutMs = Math.ceil(Math.min(ATTEMPT_TIMEOUT_MS, Math.max(remainingMs, 1)));
    const request = { transfers: concatBytes(...batch.map((attempt) => attempt.encoded)), thresholdPercent: this.thresholdPercent, timeoutMs, withPath: true };
    let failure: unknown = new Error("the node gave no result");
    try {
      for await (const { results } of this.node.service.submitBatch(request, { timeoutMs: timeoutMs + ATTEMPT_TIMEOUT_MS })) {
        for (const result of results) batch[Number(result.tag)]?.resolve(result);
      }
    } catch (error) {
      // The waiting attempts must not each take a timeout of their own.
      [batch, failure] = [batch.concat(this.#waiting.splice(0)), error];
    }
    for (const attempt of batch) attempt.reject(failure); // That has no effect after a result.
    this.#openCount--;
    this.#startBatches();
  }
}

export class Submitter {
  readonly #queues = new Map<string, BatchQueue>();
  readonly #expiryQueues = new Map<string, ExpiryQueue>();

  constructor(private readonly chain: ChainReader) {}

  /**
   * deadlineMs is a value of performance.now(). Each node gets a try before one gets a second.
   * onRefusal is called for each refusal whose cause is the transfer, such as a lack of funds.
   */
  async submitTransfer(signed: SignedTransfer, thresholdPercent: number, deadlineMs: number, onRefusal?: () => void): Promise<Result> {
    const { nodeSet, network } = this.chain;
    let reason = "timeout";
    for (let delayMs = RETRY_DELAY_MS; performance.now() < deadlineMs; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      for (let untried = nodeSet.nodes; untried.length > 0 && performance.now() < deadlineMs;) {
        const [node, ...others] = nodeSet.listCandidates(untried) as [ApiNode, ...ApiNode[]];
        untried = others;
        try {
          const result = await this.#runAttempt(node, signed, thresholdPercent, deadlineMs);
          if (typeof result !== "string") return result;
          if (NODE_REASONS.includes(result)) nodeSet.recordFailure(node, result);
          else if (result !== "overloaded") onRefusal?.();
          if (result === "fee_too_low") this.chain.expireClock();
          if (result !== "timeout") reason = result;
        } catch (error) {
          nodeSet.recordFailure(node, error);
          reason = `${node.url}: ${String(error)}`;
        }
      }
      await waitForDuration(Math.min(delayMs, deadlineMs - performance.now()));
    }
    return { status: "unknown", reason, ...summarizeTransfer(network, signed) };
  }

  /** Returns a proved result, or the node's reason. A refusal ends nothing, because the node may have kept the transfer. */
  async #runAttempt(node: ApiNode, signed: SignedTransfer, thresholdPercent: number, deadlineMs: number): Promise<FinalResult | ExpiredResult | string> {
    const key = `${node.url} ${thresholdPercent}`;
    if (!this.#queues.has(key)) this.#queues.set(key, new BatchQueue(node, thresholdPercent));
    const { status, reason, outcome, height, index, path } = await this.#queues.get(key)!.sendTransfer(encodeTransfer(signed), deadlineMs);
    if (status === "expired") return this.#proveExpiry(node, signed, Math.max(thresholdPercent, DEFAULT_THRESHOLD_PERCENT), deadlineMs);
    if (status !== "final") return reason;
    requireCondition(path.length <= MAX_PATH_LENGTH * HASH_BYTES, `path has ${path.length} bytes, expected at most ${MAX_PATH_LENGTH} hashes`);
    const commit = await this.chain.proveCommit(parseInteger("height", height), thresholdPercent, node);
    const reader = new Reader("path", path);
    const hashes = Array.from({ length: Math.ceil(path.length / HASH_BYTES) }, () => reader.readHash());
    const result = verifyInclusion(this.chain.network, commit, { transfer: signed, outcome: OUTCOMES[outcome - 1], index, path: hashes });
    await this.chain.ancestry.confirmResult(commit, result, signed.expiresAt);
    this.chain.minReadHeight = Math.max(this.chain.minReadHeight, result.height);
    return result;
  }

  async #proveExpiry(node: ApiNode, signed: SignedTransfer, thresholdPercent: number, deadlineMs: number): Promise<ExpiredResult> {
    const { network } = this.chain;
    const key = `${node.url} ${thresholdPercent}`;
    if (!this.#expiryQueues.has(key)) this.#expiryQueues.set(key, new ExpiryQueue(node, thresholdPercent));
    const proof = await this.#expiryQueues.get(key)!.fetchProof(bytesToHex(computeTransferId(network.chainId, signed)), signed.expiresAt, deadlineMs);
    requireCondition(proof.absence.length > 0, "the node reports an expiry without a proof");
    const commit = await this.chain.proveCommit(parseInteger("height", proof.height), thresholdPercent, node);
    const result = await verifyAbsence(network, commit, signed, proof.absence);
    await this.chain.ancestry.confirmResult(commit, result, signed.expiresAt);
    return result;
  }
}
