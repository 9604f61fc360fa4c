// Joins the concurrent queries for proofs of expiry at one node and threshold into few calls.
import { Code, ConnectError } from "@connectrpc/connect";

import { requireCondition } from "./encoding.js";
import type { ExpiryProof } from "./generated/bulrush/v1/bulrush_pb.js";
import type { ApiNode } from "./nodes.js";

export const MAX_EXPIRY_QUERY_COUNT = 256;
/** A browser has 6 connections per host with HTTP/1.1, and the submissions take three. */
export const MAX_OPEN_EXPIRY_CALL_COUNT = 2;
const CALL_TIMEOUT_MS = 3000;

interface Query {
  readonly id: string;
  readonly deadlineMs: number;
  readonly resolve: (proof: ExpiryProof) => void;
  readonly reject: (error: unknown) => void;
}

export class ExpiryQueue {
  /** A call has one value of expiresAt, because a node prunes the transfers of one second together. */
  readonly #waitingByExpiry = new Map<number, Query[]>();
  #openCount = 0;

  constructor(private readonly node: ApiNode, private readonly thresholdPercent: number) {}

  /** Returns the node's unverified proof. deadlineMs is a value of performance.now(), after which the query may fail unsent. */
  fetchProof(id: string, expiresAt: number, deadlineMs: number): Promise<ExpiryProof> {
    return new Promise((resolve, reject) => {
      if (this.#waitingByExpiry.size === 0) setTimeout(() => this.#startCalls());
      if (!this.#waitingByExpiry.has(expiresAt)) this.#waitingByExpiry.set(expiresAt, []);
      this.#waitingByExpiry.get(expiresAt)!.push({ id, deadlineMs, resolve, reject });
    });
  }

  #startCalls(): void {
    for (const [expiresAt, waiting] of this.#waitingByExpiry) {
      while (waiting.length > 0) {
        if (this.#openCount === MAX_OPEN_EXPIRY_CALL_COUNT) return;
        const batch = waiting.splice(0, MAX_EXPIRY_QUERY_COUNT);
        if (waiting.length === 0) this.#waitingByExpiry.delete(expiresAt);
        if (batch.some(({ deadlineMs }) => deadlineMs + CALL_TIMEOUT_MS > performance.now())) void this.#runCall(expiresAt, batch);
        else for (const query of batch) query.reject(new Error("earlier queries for proofs of expiry still wait for the node"));
      }
    }
  }

  async #runCall(expiresAt: number, batch: Query[]): Promise<void> {
    this.#openCount++;
    try {
      const request = { transfers: batch.map(({ id }) => ({ id, expiresAt: BigInt(expiresAt) })), thresholdPercent: this.thresholdPercent };
      const { proofs } = await this.node.service.getExpiryProofs(request, { timeoutMs: CALL_TIMEOUT_MS });
      requireCondition(proofs.length === batch.length, `the response has ${proofs.length} proofs of expiry, expected ${batch.length}`);
      for (const [index, query] of batch.entries()) query.resolve(proofs[index]!);
    } catch (error) {
      // The waiting queries must not each take a timeout of their own.
      if (error instanceof ConnectError && error.code === Code.DeadlineExceeded) {
        batch = batch.concat(...this.#waitingByExpiry.values());
        this.#waitingByExpiry.clear();
      }
      for (const query of batch) query.reject(error);
    }
    this.#openCount--;
    this.#startCalls();
  }
}
