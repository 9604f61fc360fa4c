// Fetches and caches proved commits, and derives the present from their times.
import { Code, ConnectError } from "@connectrpc/connect";

import { AncestryVerifier } from "./ancestry.js";
import { equalBytes, requireCondition } from "./encoding.js";
import { DEFAULT_THRESHOLD_PERCENT, findOldestTrusted, type Network } from "./network.js";
import { type ApiNode, CONFIRMATION_COUNT, type NodeSet, RETRY_DELAY_MS, waitForDuration } from "./nodes.js";
import { addTransitions, type CommitChain, ForkError, type ProvedCommit, UnknownEpochError, verifyCommitChain } from "./proof/epochs.js";

const MAX_CACHED_COMMIT_COUNT = 16_384;
const MAX_RESPONSE_COMMIT_COUNT = 8192;
/** The time for which a node may wait for the proof of a height that some node has reported as final. */
const PROOF_TIMEOUT_MS = 5000;
const CLOCK_TIMEOUT_MS = 30_000;
/** The time for which a client without trust waits for a second node to give the latest epoch. */
const SECOND_RESPONSE_TIMEOUT_MS = 10_000;
/** The least size of each page of transitions but the last. */
const TRANSITION_PAGE_BYTES = 512 * 2 ** 10;
/** A certified time is used for this part of the expiry window. */
const MAX_AGE_FRACTION = 1 / 12;
/** A certified time agrees with the local clock if they differ by less than this part of the window. */
const TOLERANCE_FRACTION = 1 / 4;

/** Runs one task per key at a time, and shares its result. */
class SharedTasks<Value> {
  readonly #tasks = new Map<string, Promise<Value>>();

  runTask(key: string, task: () => Promise<Value>): Promise<Value> {
    if (!this.#tasks.has(key)) this.#tasks.set(key, task().finally(() => this.#tasks.delete(key)));
    return this.#tasks.get(key)!;
  }
}

export class ChainReader {
  readonly #commits = new Map<number, ProvedCommit>();
  readonly #queries = new SharedTasks<ProvedCommit>();
  #recent?: { commit: ProvedCommit; readAtMs: number; isExpired?: boolean };
  /** The time up to which the latest epoch is known to be current. */
  #confirmedAtMs: number;
  /** The epochs that were known within the trust period. Later ones may come from one node alone. */
  #trustedEpochCount = 1;
  #confirmation?: Promise<void>;
  readonly ancestry = new AncestryVerifier(this);
  /** The highest height at which the client has seen a final transfer. No later read may be below it. */
  minReadHeight = 0;

  constructor(readonly network: Network, readonly nodeSet: NodeSet) {
    this.#confirmedAtMs = network.createdAtMs;
  }

  /** Returns the first commit of chain, and caches all. */
  async verifyChain(source: ApiNode, chain: CommitChain | undefined, thresholdPercent: number, signal?: AbortSignal): Promise<ProvedCommit> {
    return this.#cacheCommits(source, await this.verifySignatures(source, chain, thresholdPercent, signal), signal);
  }

  async #cacheCommits(source: ApiNode, commits: [ProvedCommit, ...ProvedCommit[]], signal?: AbortSignal): Promise<ProvedCommit> {
    await this.ancestry.confirmCommits(source, commits, signal);
    if (this.#commits.size > MAX_CACHED_COMMIT_COUNT) this.#commits.clear();
    for (const commit of commits) {
      this.#commits.set(commit.height, commit);
      if (commit.outcomeCount > 0 && commit.thresholdPercent >= DEFAULT_THRESHOLD_PERCENT) this.minReadHeight = Math.max(this.minReadHeight, commit.height);
    }
    return commits[0];
  }

  /** Removes the commit at height from the cache. */
  evictCommit(height: number): void {
    this.#commits.delete(height);
  }

  /** Returns the commits of chain, which leaked keys may have signed if they are in an old epoch. It takes missing transitions from source. */
  async verifySignatures(source: ApiNode, chain: CommitChain | undefined, thresholdPercent: number, signal?: AbortSignal): Promise<[ProvedCommit, ...ProvedCommit[]]> {
    requireCondition(chain, "the response has no commit chain");
    requireCondition(chain.commits.length <= MAX_RESPONSE_COMMIT_COUNT, `the commit chain has ${chain.commits.length} commits, expected at most ${MAX_RESPONSE_COMMIT_COUNT}`);
    if (this.#isTrustExpired()) await (this.#confirmation ??= this.#confirmLatestEpoch());
    this.#trustedEpochCount = this.network.epochs.length;
    const commits = await verifyCommitChain(this.network, chain, thresholdPercent).catch(async (error: unknown) => {
      // A node raises the threshold of a transition during the epoch's first era.
      const weakIndex = this.network.epochs.findIndex((epoch) => epoch.thresholdLimit < thresholdPercent);
      if (weakIndex < 0 && !(error instanceof UnknownEpochError)) throw error;
      await this.#fetchTransitions(source, weakIndex < 0 ? this.network.epochs.length : weakIndex, signal);
      return verifyCommitChain(this.network, chain, thresholdPercent);
    });
    if (thresholdPercent >= DEFAULT_THRESHOLD_PERCENT) this.#confirmedAtMs = Math.max(this.#confirmedAtMs, Math.min(commits[0].timeMs, Date.now()));
    return commits;
  }

  #isTrustExpired(): boolean {
    return Date.now() - this.#confirmedAtMs > this.network.trustPeriodMs;
  }

  /** Throws if no new block can be proved at thresholdPercent, because no node has a sufficient certificate of a known change. */
  async checkThreshold(thresholdPercent: number): Promise<void> {
    const findWeakIndex = () => this.network.epochs.findIndex((epoch) => epoch.thresholdLimit < thresholdPercent);
    if (findWeakIndex() < 0) return;
    await this.nodeSet.queryNodes(async (node, signal) => {
      if (findWeakIndex() >= 0) await this.#fetchTransitions(node, findWeakIndex(), signal);
      if (findWeakIndex() >= 0) throw new ConnectError("the node has no better certificate", Code.FailedPrecondition);
    }).catch((error: unknown) => {
      const limit = this.network.epochs.at(-1)!.thresholdLimit;
      throw new Error(`nothing was sent, because a change since the genesis is certified at only ${limit}%, expected ${thresholdPercent}%`, { cause: error });
    });
  }

  /** Reports whether a certified change has halted the chain after the block at height. */
  async isLastBlock(height: number): Promise<boolean> {
    await (this.#confirmation ??= this.#confirmLatestEpoch());
    const { isHalted, firstHeight } = this.network.epochs.at(-1)!;
    return isHalted && firstHeight === height + 1;
  }

  async #fetchTransitions(source: ApiNode, firstEpoch: number, signal?: AbortSignal): Promise<void> {
    const { transitions, latestEpoch } = await source.service.listTransitions({ firstEpoch }, { signal });
    await addTransitions(this.network, firstEpoch, transitions);
    const nextEpoch = firstEpoch + transitions.length;
    if (transitions.length > 0 && nextEpoch <= latestEpoch) await this.#fetchTransitions(source, nextEpoch, signal);
  }

  /**
   * Retired validators could continue their epoch on a branch. One honest, current node disproves it, and all verification then ends.
   * The nodes advance one page at a time, because the straggler timeout would otherwise end a long download in a retired epoch.
   */
  async #confirmLatestEpoch(): Promise<void> {
    try {
      // Without trust, one node decides only if it is the only one.
      const minNodeCount = this.#isTrustExpired() && this.nodeSet.nodes.length > 1 ? 2 : 1;
      const options = { initialCount: CONFIRMATION_COUNT, secondResponseTimeoutMs: minNodeCount > 1 ? SECOND_RESPONSE_TIMEOUT_MS : undefined };
      for (let firstEpoch = this.#trustedEpochCount; firstEpoch < Infinity;) {
        const pages = await this.nodeSet.queryNodes(async (node, signal) => (
          { node, transitions: (await node.service.listTransitions({ firstEpoch }, { signal })).transitions }), options);
        firstEpoch = await this.#addPages(firstEpoch, pages, minNodeCount);
      }
    } catch (error) {
      if (!(error instanceof ForkError)) this.#confirmation = undefined; // A fork stays.
      throw error;
    }
    [this.#confirmation, this.#confirmedAtMs] = [undefined, Date.now()];
  }

  /** Returns the first epoch of the next page, or Infinity unless a page is full, so that a node cannot delay the client with short ones. */
  async #addPages(firstEpoch: number, pages: { node: ApiNode; transitions: Uint8Array[] }[], minNodeCount: number): Promise<number> {
    const [nextEpochs, errors] = [[] as number[], [] as unknown[]];
    for (const { node, transitions } of pages) {
      try {
        await addTransitions(this.network, firstEpoch, transitions);
        const isFull = transitions.reduce((byteCount, transition) => byteCount + transition.length, 0) >= TRANSITION_PAGE_BYTES;
        nextEpochs.push(isFull ? firstEpoch + transitions.length : Infinity);
      } catch (error) {
        if (error instanceof ForkError) throw error;
        this.nodeSet.recordFailure(node, error);
        errors.push(error);
      }
    }
    if (nextEpochs.length === 0) throw new AggregateError(errors, `no node gave valid transitions from epoch ${firstEpoch}: ${String(errors[0])}`);
    if (nextEpochs.length < minNodeCount) throw new AggregateError(errors, "the trust period has expired, and only one node has given the latest epoch, expected two");
    return Math.min(...nextEpochs);
  }

  /** Returns the commit at height, which claimant has reported as final. */
  async proveCommit(height: number, thresholdPercent: number, claimant?: ApiNode): Promise<ProvedCommit> {
    const cached = this.#commits.get(height);
    if (cached && cached.thresholdPercent >= thresholdPercent) return cached;
    return this.#queries.runTask(`${height} ${thresholdPercent}`, async () => {
      const request = { height: BigInt(height), thresholdPercent, acceptSummitProof: true, timeoutMs: PROOF_TIMEOUT_MS };
      const [commit] = await this.nodeSet.queryNodes(async (node, signal) => {
        const { commitChain } = await node.service.getCommitChain(request, { signal, timeoutMs: 2 * PROOF_TIMEOUT_MS });
        const commits = await this.verifySignatures(node, commitChain, thresholdPercent, signal);
        // This precedes the check of a chain of retired keys, which waits for a later commit.
        requireCondition(commits[0].height === height, `the commit chain starts at height ${commits[0].height}, expected ${height}`);
        return this.#cacheCommits(node, commits, signal);
      }, { candidates: this.nodeSet.listCandidates(claimant && [claimant, ...this.nodeSet.nodes]) });
      return commit;
    });
  }

  /** Returns a recent certified commit, and the block time that follows from it. The local clock only corrects for a short stall. */
  async estimatePresent(): Promise<{ commit: ProvedCommit; presentMs: number }> {
    const maxAgeMs = 1000 * this.network.windowSeconds * MAX_AGE_FRACTION;
    if (!this.#recent || this.#recent.isExpired || performance.now() - this.#recent.readAtMs > maxAgeMs) await this.#refreshClock();
    const { commit, readAtMs } = this.#recent!;
    return { commit, presentMs: Math.max(commit.timeMs + performance.now() - readAtMs, this.#agreesWithClock(commit) ? Date.now() : 0) };
  }

  /** Makes the next estimatePresent query the nodes, because the fee may have changed. */
  expireClock(): void {
    if (this.#recent) this.#recent.isExpired = true;
  }

  #agreesWithClock({ timeMs }: ProvedCommit): boolean {
    return Math.abs(Date.now() - timeMs) < 1000 * this.network.windowSeconds * TOLERANCE_FRACTION;
  }

  #refreshClock(): Promise<ProvedCommit> {
    return this.#queries.runTask("clock", async () => {
      const commits = await this.nodeSet.queryNodes(async (node, signal) => {
        const fetchLatest = async () => {
          const { commitChain } = await node.service.getTransferParameters({ withProof: true }, { signal });
          const [commit] = await this.verifySignatures(node, commitChain, DEFAULT_THRESHOLD_PERCENT, signal);
          // The last block of an epoch announces the next, which may have another fee.
          const { epochs } = this.network;
          if (!epochs.some(({ hash }) => equalBytes(hash, commit.nextEpochHash ?? hash))) await this.#fetchTransitions(node, epochs.length, signal);
          return commit;
        };
        const first = await fetchLatest();
        let latest = first;
        // In a stall, and at first after one, the time is old. A transfer that was signed with it would expire unordered.
        // Leaked keys could prove any result for a transfer whose window begins in their epoch.
        const getLastOldTimeMs = () => Math.max(first.timeMs, findOldestTrusted(this.network).startTimeMs + 1000 * this.network.windowSeconds);
        while (latest.timeMs <= getLastOldTimeMs() && !this.#agreesWithClock(latest)) {
          await waitForDuration(RETRY_DELAY_MS, signal);
          latest = await fetchLatest();
        }
        return latest;
      }, {
        signal: AbortSignal.timeout(CLOCK_TIMEOUT_MS), initialCount: CONFIRMATION_COUNT,
        isComplete: (values) => values.length === CONFIRMATION_COUNT || values.some((commit) => this.#agreesWithClock(commit)),
      });
      const commit = commits.reduce((latest, other) => (other.timeMs > latest.timeMs ? other : latest), this.#recent?.commit ?? commits[0]);
      this.#recent = { commit, readAtMs: performance.now() };
      return this.#recent.commit;
    });
  }
}
