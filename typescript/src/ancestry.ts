// Keys that retired over a trust period ago can sign any commit below the trusted height. Such a commit counts if it is
// linked, by the hashes of its successors, to the commit at that height. A link takes one header per block, so a distant
// commit also counts if no other node has a certificate for a different one. See journal/decisions/commits-of-retired-keys.md.
import { Code, ConnectError } from "@connectrpc/connect";

import type { ChainReader } from "./chain.js";
import { decodeBytes, equalBytes, requireCondition } from "./encoding.js";
import { PrunedSchema } from "./generated/bulrush/v1/bulrush_pb.js";
import { DEFAULT_THRESHOLD_PERCENT, findOldestTrusted, findTrustedHeight, type Network } from "./network.js";
import { type ApiNode, STRAGGLER_TIMEOUT_MS } from "./nodes.js";
import { type Commit, readCommit } from "./proof/certificate.js";

/** The distance below the trusted height up to which every commit is linked. */
export const LINK_DISTANCE = 8192;
/** The most blocks that a node sends in one response. */
const PAGE_LENGTH = 256;
/** The time in which a node must give its commit. */
const COMPARISON_TIMEOUT_MS = 2 * STRAGGLER_TIMEOUT_MS;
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

  /** Checks a commit for which source has given valid signatures, if those may be of leaked keys. */
  async confirmCommit(source: ApiNode, signed: Commit, signal?: AbortSignal): Promise<void> {
    const [{ network }, { height }] = [this.chain, signed];
    const trustedHeight = height < findOldestTrusted(network).firstHeight ? findTrustedHeight(network) : 0;
    if (height >= trustedHeight || (height + LINK_DISTANCE < trustedHeight && !(await this.#compareCommit(source, signed, signal)))) return;
    const descent = this.#descent.then(() => this.#linkHash(height, trustedHeight, signal));
    this.#descent = descent.catch(() => undefined);
    const linkedHash = await descent.catch((error: unknown) => {
      throw new Error(`retired keys have signed height ${height}, so it needs the headers up to height ${trustedHeight}: ${String(error)}`, { cause: error });
    });
    requireCondition(equalBytes(linkedHash, signed.hash), `the commit at height ${height} is no ancestor of the one at height ${trustedHeight}, so retired keys have leaked`);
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

  /** Reports whether a node other than source has a certificate for another commit at the height of signed. */
  async #compareCommit(source: ApiNode, signed: Commit, signal?: AbortSignal): Promise<boolean> {
    const candidates = this.chain.nodeSet.nodes.filter((node) => {
      const gap = this.#gaps.get(node);
      return node !== source && !(gap && gap.firstHeight <= signed.height && signed.height < gap.endHeight && performance.now() < gap.expiresAtMs);
    });
    const conflicts = await Promise.all(candidates.map((node) => this.#hasConflictingCommit(node, signed, signal)));
    signal?.throwIfAborted();
    return conflicts.includes(true);
  }

  async #hasConflictingCommit(node: ApiNode, { height, hash }: Commit, signal?: AbortSignal): Promise<boolean> {
    try {
      const request = { height: BigInt(height), thresholdPercent: DEFAULT_THRESHOLD_PERCENT };
      const { commitChain } = await node.service.getCommitChain(request, { signal, timeoutMs: COMPARISON_TIMEOUT_MS });
      const timeout = AbortSignal.timeout(COMPARISON_TIMEOUT_MS);
      const [other] = await this.chain.verifySignatures(node, commitChain, DEFAULT_THRESHOLD_PERCENT, timeout);
      return other.height === height && !equalBytes(other.hash, hash);
    } catch (error) {
      const [failure, expiresAtMs] = [ConnectError.from(error), performance.now() + COMPARISON_GAP_MS];
      const [pruned] = failure.findDetails(PrunedSchema);
      if (pruned) this.#gaps.set(node, { firstHeight: height, endHeight: Number(pruned.earliestHeight), expiresAtMs });
      else if (failure.code === Code.DeadlineExceeded) this.#gaps.set(node, { firstHeight: 0, endHeight: Infinity, expiresAtMs });
      return false;
    }
  }
}
