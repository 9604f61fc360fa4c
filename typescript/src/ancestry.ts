// Keys that retired over a trust period ago can sign any commit below the trusted height. Such a commit counts if it is
// linked, by the hashes of its successors, to the commit at that height. A link takes one header per block, so a distant
// commit also counts if no other node has a certificate for a different one, unless it permits a second payment.
// See journal/decisions/commits-of-retired-keys.md.
import { Code, ConnectError } from "@connectrpc/connect";

import type { ChainReader } from "./chain.js";
import { decodeBytes, equalBytes, requireCondition } from "./encoding.js";
import { PrunedSchema } from "./generated/bulrush/v1/bulrush_pb.js";
import { DEFAULT_THRESHOLD_PERCENT, findOldestTrusted, findTrustedHeight, type Network } from "./network.js";
import { type ApiNode, STRAGGLER_TIMEOUT_MS } from "./nodes.js";
import { type Commit, readCommit } from "./proof/certificate.js";
import type { ExpiredResult, FinalResult } from "./proof/outcome.js";

/** The distance below the trusted height up to which every commit is linked. */
export const LINK_DISTANCE = 8192;
/** The most blocks that a node sends in one response. */
const PAGE_LENGTH = 256;
/** The time in which a node must give a commit. All calls of one comparison have twice that. */
const COMPARISON_TIMEOUT_MS = 2 * STRAGGLER_TIMEOUT_MS;
/** The time after which a descent without a signal ends. The next one continues it. */
const LINK_TIMEOUT_MS = 30_000;
/** The time for which a node is not called again for heights that it has not served. */
const COMPARISON_GAP_MS = 30_000;

/** Returns the lowest height of a state from which a read that begins at height may count, or 0 if that read is distant itself. */
export function findMinLinkedHeight(network: Network, height: number): number {
  const minHeight = Math.max(findTrustedHeight(network) - LINK_DISTANCE, 0);
  return height > minHeight ? minHeight : 0;
}

export class AncestryVerifier {
  /** The hashes of the linked commits up to LINK_DISTANCE below the trusted height, and of the last one of each page. */
  readonly #linkedHashes = new Map<number, Uint8Array>();
  /** The heights that a node has pruned, or all if it has not responded. */
  readonly #gaps = new Map<ApiNode, { firstHeight: number; endHeight: number; expiresAtMs: number }>();
  /** The last download. Each waits for the one before, and continues it. */
  #descent: Promise<unknown> = Promise.resolve();

  constructor(private readonly chain: ChainReader) {}

  /** Returns the trusted height if commit is below it, or else 0. */
  #findTrustedHeightAbove({ height }: Commit): number {
    const { network } = this.chain;
    const trustedHeight = height < findOldestTrusted(network).firstHeight ? findTrustedHeight(network) : 0;
    return height < trustedHeight ? trustedHeight : 0;
  }

  /** Checks consecutive commits from source whose hashes lead to valid signatures, if those may be of leaked keys. */
  async confirmCommits(source: ApiNode, commits: readonly Commit[], signal?: AbortSignal): Promise<void> {
    const last = commits.at(-1)!;
    if (last.height + LINK_DISTANCE < this.#findTrustedHeightAbove(last) && !(await this.#compareCommits(source, commits, signal))) return;
    await this.#verifyAncestry(last, signal);
  }

  /**
   * Links the proved commit of a result. A node chooses the height and the time of a forged commit, so neither can waive the link.
   * Only an applied transfer that expired over LINK_DISTANCE blocks below the trusted height needs none: that permits no second payment.
   * expiresAt is undefined for a transfer with a nonce, which precedes every block with a time.
   */
  async confirmResult(commit: Commit, result: FinalResult | ExpiredResult, expiresAt: number | undefined, signal?: AbortSignal): Promise<void> {
    const boundaryHeight = this.#findTrustedHeightAbove(commit) - LINK_DISTANCE;
    if (commit.height < boundaryHeight && result.status === "final" && result.outcome === "applied") {
      const { timeMs } = await this.chain.proveCommit(boundaryHeight, DEFAULT_THRESHOLD_PERCENT);
      if (timeMs > 1000 * (expiresAt ?? 0)) return;
    }
    await this.#verifyAncestry(commit, signal);
  }

  /** Checks that signed is an ancestor of the commit at the trusted height, if it is below that. */
  async #verifyAncestry(signed: Commit, signal?: AbortSignal): Promise<void> {
    const [{ height }, trustedHeight] = [signed, this.#findTrustedHeightAbove(signed)];
    if (trustedHeight === 0) return;
    const descent = this.#descent.then(() => this.#linkHash(height, trustedHeight, signal ?? AbortSignal.timeout(LINK_TIMEOUT_MS)));
    this.#descent = descent.catch(() => undefined);
    const linkedHash = await descent.catch((error: unknown) => {
      throw new Error(`retired keys have signed height ${height}, so it needs the headers up to height ${trustedHeight}: ${String(error)}`, { cause: error });
    });
    const isAncestor = equalBytes(linkedHash, signed.hash);
    if (!isAncestor) this.chain.evictCommit(height);
    requireCondition(isAncestor, `the commit at height ${height} is no ancestor of the one at height ${trustedHeight}, so retired keys have leaked`);
  }

  /** Returns the hash of the ancestor at height of the commit at trustedHeight. */
  async #linkHash(height: number, trustedHeight: number, signal?: AbortSignal): Promise<Uint8Array> {
    let linkedHeight = height;
    while (linkedHeight < trustedHeight - 1 && !this.#linkedHashes.has(linkedHeight)) linkedHeight++;
    let hash = this.#linkedHashes.get(linkedHeight) ?? (await this.chain.proveCommit(trustedHeight, DEFAULT_THRESHOLD_PERCENT)).previousHash;
    while (linkedHeight > height) {
      this.#linkedHashes.set(linkedHeight, hash);
      for (const commit of await this.#fetchCommits(Math.min(linkedHeight - height, PAGE_LENGTH), linkedHeight, hash, signal)) {
        // A field of a commit is a view of its response.
        [linkedHeight, hash] = [linkedHeight - 1, Uint8Array.from(commit.previousHash)];
        if (linkedHeight + LINK_DISTANCE >= trustedHeight) this.#linkedHashes.set(linkedHeight, hash);
      }
    }
    return hash;
  }

  /** Returns 1 to count commits from the one with lastHash downward. Two archives of height ranges may divide them. */
  async #fetchCommits(count: number, lastHeight: number, lastHash: Uint8Array, signal?: AbortSignal): Promise<Commit[]> {
    return this.chain.nodeSet.queryNodes(async (node, signal) => {
      const commits: Commit[] = [];
      while (commits.length < count) {
        const range = { fromHeight: BigInt(lastHeight - count + 1 + commits.length), toHeight: BigInt(lastHeight), thresholdPercent: 1, headersOnly: true };
        const { blocks } = await node.service.readBlocks({ range, omitFinalHeight: true }, { signal });
        if (blocks.length === 0) throw new Error(`the node has no final block at height ${range.fromHeight}`);
        commits.push(...blocks.slice(0, count - commits.length).map((block) => decodeBytes("commit", block.commit, readCommit)));
      }
      commits.reverse();
      requireCondition(commits.every(({ hash }, index) => equalBytes(hash, commits[index - 1]?.previousHash ?? lastHash)), `the blocks up to height ${lastHeight} are not linked`);
      return commits;
    }, { signal }).then(([commits]) => commits, (error: unknown) => {
      if (count === 1 || signal?.aborted) throw error;
      return this.#fetchCommits(count >>> 1, lastHeight, lastHash, signal);
    });
  }

  /** Reports whether a node other than source has a certificate for another commit at the height of one of commits. */
  async #compareCommits(source: ApiNode, commits: readonly Commit[], signal?: AbortSignal): Promise<boolean> {
    const candidates = this.chain.nodeSet.nodes.filter((node) => node !== source);
    const conflicts = await Promise.all(candidates.map((node) => this.#hasConflictingCommit(node, commits, signal)));
    signal?.throwIfAborted();
    return conflicts.includes(true);
  }

  /**
   * Compares the highest of commits that node proves, whose hash covers the lower ones.
   * It tries the first and the last, and then bisects, because the range of an archive can end between them.
   */
  async #hasConflictingCommit(node: ApiNode, commits: readonly Commit[], signal?: AbortSignal): Promise<boolean> {
    const [firstHeight, deadlineMs] = [commits[0]!.height, performance.now() + 2 * COMPARISON_TIMEOUT_MS];
    for (let low = firstHeight, high = firstHeight + commits.length - 1, callIndex = 0; low <= high && performance.now() < deadlineMs; callIndex++) {
      const height = [low, high][callIndex] ?? Math.floor((low + high) / 2);
      const hash = this.#findGapEnd(node, height) === 0 ? await this.#fetchCertifiedHash(node, height, signal) : undefined;
      const gapEnd = this.#findGapEnd(node, height);
      if (hash && !equalBytes(hash, commits[height - firstHeight]!.hash)) return true;
      if (hash) low = height + 1;
      else if (height < gapEnd && gapEnd <= high) low = gapEnd;
      else high = height - 1;
    }
    return false;
  }

  /** Returns the end of the gap of node if that includes height, or else 0. */
  #findGapEnd(node: ApiNode, height: number): number {
    const gap = this.#gaps.get(node);
    return gap && gap.firstHeight <= height && height < gap.endHeight && performance.now() < gap.expiresAtMs ? gap.endHeight : 0;
  }

  /** Returns the hash of the commit at height, if node has a certificate for it. */
  async #fetchCertifiedHash(node: ApiNode, height: number, signal?: AbortSignal): Promise<Uint8Array | undefined> {
    try {
      const request = { height: BigInt(height), thresholdPercent: DEFAULT_THRESHOLD_PERCENT };
      const { commitChain } = await node.service.getCommitChain(request, { signal, timeoutMs: COMPARISON_TIMEOUT_MS });
      const timeout = AbortSignal.timeout(COMPARISON_TIMEOUT_MS);
      const [other] = await this.chain.verifySignatures(node, commitChain, DEFAULT_THRESHOLD_PERCENT, timeout);
      return other.height === height ? other.hash : undefined;
    } catch (error) {
      const [failure, expiresAtMs] = [ConnectError.from(error), performance.now() + COMPARISON_GAP_MS];
      const [pruned] = failure.findDetails(PrunedSchema);
      if (pruned) this.#gaps.set(node, { firstHeight: height, endHeight: Number(pruned.earliestHeight), expiresAtMs });
      else if (failure.code === Code.DeadlineExceeded) this.#gaps.set(node, { firstHeight: 0, endHeight: Infinity, expiresAtMs });
      return undefined;
    }
  }
}
