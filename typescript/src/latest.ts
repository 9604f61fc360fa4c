// The state of an account at the end of the finalized order.
import type { ChainReader } from "./chain.js";
import { bytesToHex, parseInteger, requireCondition } from "./encoding.js";
import { DEFAULT_THRESHOLD_PERCENT } from "./network.js";
import { type ApiNode, CONFIRMATION_COUNT, RETRY_DELAY_MS, runWithTimeout, STRAGGLER_TIMEOUT_MS, waitForDuration } from "./nodes.js";
import { type AccountState, verifyAccountProof } from "./proof/account.js";

/** The search for a report with a proof ends after this many nodes. */
const MAX_REPORT_COUNT = 8;
/** The time after which a reported height without a proof yields to a lower one. */
const HEIGHT_PROOF_TIMEOUT_MS = 5 * STRAGGLER_TIMEOUT_MS;

/** One node's unverified state. */
interface Report {
  readonly node: ApiNode;
  readonly height: number;
  readonly proof: Uint8Array;
  /** The node claims to have every transfer that was final before the call. */
  readonly hasWaited: boolean;
}

export class LatestStateReader {
  constructor(private readonly chain: ChainReader, private readonly publicKey: Uint8Array, private readonly signal?: AbortSignal) {}

  /** Waits for every final transfer that the client has seen. The read index omits a result below 33%, and lying nodes can omit any. */
  async fetchLatestState(): Promise<AccountState> {
    const [{ minReadHeight }, deadlineMs] = [this.chain, performance.now() + HEIGHT_PROOF_TIMEOUT_MS];
    for (;;) {
      const latest = await this.#queryLatestState();
      if (latest.height >= minReadHeight) return latest;
      if (performance.now() > deadlineMs) {
        throw new Error(`no responding node follows the chain beyond height ${latest.height}: this client has seen a final transfer at height ${minReadHeight}`);
      }
      await waitForDuration(RETRY_DELAY_MS, this.signal);
    }
  }

  /** Returns the highest reported state that has a proof, unless that is below every report of a node that has passed the read index. */
  async #queryLatestState(): Promise<AccountState> {
    const errors: unknown[] = [];
    for (let candidates = this.chain.nodeSet.listCandidates(); candidates.length > 0 && errors.length < MAX_REPORT_COUNT;) {
      const reports = await this.#collectReports(candidates).catch((error: unknown) => {
        if (errors.length === 0 || this.signal?.aborted) throw error;
      });
      if (!reports) break;
      const latest = await this.#proveHighestReport(reports, errors);
      if (latest && reports.some(({ hasWaited, height }) => hasWaited && height <= latest.height)) return latest;
      if (latest) throw new AggregateError(errors, `no responding node follows the chain beyond height ${latest.height}`);
      candidates = candidates.filter((node) => !reports.some((report) => report.node === node));
    }
    throw new AggregateError(errors, `no node gave a valid state: ${errors.map((error) => JSON.stringify(String(error))).join("; ")}`);
  }

  /** If too few nodes pass the read index, as in a stall, it adds the other nodes' reports without that wait, so that one lying node cannot decide. */
  async #collectReports(candidates: ApiNode[]): Promise<Report[]> {
    const [{ nodeSet }, reports] = [this.chain, [] as Report[]];
    const addReports = (hasWaited: boolean, signal?: AbortSignal) => nodeSet.queryNodes(async (node, signal) => {
      const { height, proof } = await node.service.getAccount({ address: bytesToHex(this.publicKey), waitForNewBlocks: hasWaited, withProof: true }, { signal });
      signal.throwIfAborted();
      reports.push({ node, height: parseInteger("height", height), proof, hasWaited });
    }, { signal, initialCount: CONFIRMATION_COUNT, candidates: candidates.filter((node) => !reports.some((report) => report.node === node)) });
    await addReports(true, this.signal);
    if (reports.length < Math.min(candidates.length, CONFIRMATION_COUNT)) {
      // A node that does not respond at once is not responsive.
      await runWithTimeout(STRAGGLER_TIMEOUT_MS, this.signal, (signal) => addReports(false, signal)).catch(() => this.signal?.throwIfAborted());
    }
    return reports;
  }

  /** A false height never gets a proof, so it yields to a proved report after HEIGHT_PROOF_TIMEOUT_MS, or to three after STRAGGLER_TIMEOUT_MS. */
  async #proveHighestReport(reports: Report[], errors: unknown[]): Promise<AccountState | undefined> {
    const [open, search] = [new Set(reports), new AbortController()];
    const endSearch = () => search.abort();
    let [highest, provedCount] = [undefined as AccountState | undefined, 0];
    const addState = (state: AccountState) => {
      if (!highest || state.height > highest.height) highest = state;
      if (++provedCount === 1 || provedCount === CONFIRMATION_COUNT) {
        waitForDuration(provedCount === 1 ? HEIGHT_PROOF_TIMEOUT_MS : STRAGGLER_TIMEOUT_MS, search.signal).then(endSearch, () => undefined);
      }
    };
    const checkReport = async (report: Report) => {
      await this.#proveReport(report).then(addState, (error: unknown) => {
        this.chain.nodeSet.recordFailure(report.node, error);
        errors.push(error);
      });
      open.delete(report);
      if (![...open].some(({ height }) => height > (highest?.height ?? -1))) endSearch();
    };
    this.signal?.throwIfAborted();
    this.signal?.addEventListener("abort", endSearch, { once: true, signal: search.signal });
    await new Promise((resolve) => {
      search.signal.addEventListener("abort", resolve, { once: true });
      for (const report of reports) void checkReport(report);
    });
    this.signal?.throwIfAborted();
    return highest;
  }

  async #proveReport({ node, height, proof }: Report): Promise<AccountState> {
    const state = verifyAccountProof(await this.chain.proveCommit(Math.max(height, 1), DEFAULT_THRESHOLD_PERCENT, node), this.publicKey, proof);
    requireCondition(state.height === height, `the proof is of the state at height ${state.height}, expected ${height}`);
    return state;
  }
}
