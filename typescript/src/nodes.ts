// The API endpoints of a client, and the failover between them.
import { type Client as ServiceClient, Code, ConnectError, createClient, type Interceptor } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";

import { requireCondition, VerificationError } from "./encoding.js";
import { BulrushService } from "./generated/bulrush/v1/bulrush_pb.js";
import { limitResponses } from "./response-limits.js";

/** The number of nodes that must give a response which has no proof. */
export const CONFIRMATION_COUNT = 3;
export const RETRY_DELAY_MS = 250;
export const STRAGGLER_TIMEOUT_MS = 2000;
const CALL_TIMEOUT_MS = 30_000;
const MAX_CALL_RETRY_DELAY_MS = 2000;
const HEDGE_DELAY_MS = 500;
const UNREACHABLE_AVOIDANCE_MS = 5000;
const INVALID_AVOIDANCE_MS = 300_000;

export interface ApiNode {
  readonly url: string;
  readonly service: ServiceClient<typeof BulrushService>;
  /** Until this value of performance.now(), the node is called last. */
  avoidedUntilMs: number;
}

export interface QueryOptions<Value> {
  readonly signal?: AbortSignal;
  /** The order of the calls. By default it is that of listCandidates. */
  readonly candidates?: ApiNode[];
  /** The number of nodes that are called at once; 1 by default. */
  readonly initialCount?: number;
  /** The time before a further node is called. It doubles each time. */
  readonly hedgeDelayMs?: number;
  /** The longest wait after the first success. */
  readonly stragglerTimeoutMs?: number;
  /** The longest wait for the second success, which then starts stragglerTimeoutMs. By default the first one does. */
  readonly secondResponseTimeoutMs?: number;
  /** Ends the query. By default, initialCount successes do. */
  readonly isComplete?: (values: Value[], errors: unknown[]) => boolean;
  /**
   * Calls a node again after a transient failure, with exponential backoff, while the first call of another is open.
   * A retry can only add a success: it neither prolongs the query nor changes its error.
   */
  readonly retriesFailedNodes?: boolean;
}

/** Resolves after durationMs, or rejects with the reason of signal. */
export function waitForDuration(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abortWait = () => {
      clearTimeout(timer);
      reject(signal?.reason as Error);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abortWait);
      resolve();
    }, durationMs);
    signal?.addEventListener("abort", abortWait, { once: true });
  });
}

/**
 * Returns the signal of controller, which signal also aborts. The caller must abort controller in the end, which removes the listener.
 * AbortSignal.any would leave an entry in a long-lived signal for each call on Node.js 20.
 */
export function linkSignal(controller: AbortController, signal?: AbortSignal): AbortSignal {
  const forwardAbort = () => controller.abort(signal?.reason);
  if (signal?.aborted) {
    forwardAbort();
  } else {
    signal?.addEventListener("abort", forwardAbort, { once: true });
    controller.signal.addEventListener("abort", () => signal?.removeEventListener("abort", forwardAbort), { once: true });
  }
  return controller.signal;
}

/** Calls action with a signal that aborts with signal, or after timeoutMs. */
export async function runWithTimeout<Value>(timeoutMs: number, signal: AbortSignal | undefined, action: (signal: AbortSignal) => Promise<Value>): Promise<Value> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new DOMException(`no result within ${timeoutMs} ms`, "TimeoutError")), timeoutMs);
  try {
    return await action(linkSignal(controller, signal));
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

function isInvalidResponse(error: unknown): boolean {
  return (error instanceof ConnectError ? error.cause : error) instanceof VerificationError;
}

function isTransientFailure(error: unknown): boolean {
  return !isInvalidResponse(error) && !(error instanceof ConnectError && error.code === Code.OutOfRange);
}

function shuffleNodes(nodes: ApiNode[]): ApiNode[] {
  return nodes.map((node) => ({ node, rank: Math.random() })).sort((left, right) => left.rank - right.rank).map(({ node }) => node);
}

/** Tells the node that this client proves each result, and so applies the limits of transitions itself. */
const declareVerification: Interceptor = (next) => (request) => {
  request.header.set("Bulrush-Verifies-Proofs", "true");
  return next(request);
};

export class NodeSet {
  /** In a random order, so that different clients prefer different nodes. */
  readonly nodes: ApiNode[];

  constructor(urls: readonly string[], fetchResponse: typeof fetch = fetch) {
    requireCondition(urls.length > 0, "nodes is empty, expected at least one URL");
    this.nodes = shuffleNodes([...new Set(urls.map((url) => url.replace(/\/+$/, "")))].map((url) => {
      requireCondition(/^https?:\/\/[^/?#@]+(\/[^?#]*)?$/.test(url), `a node URL is ${JSON.stringify(url)}, expected http://HOST:PORT or https://HOST:PORT`);
      const transport = createConnectTransport({
        baseUrl: url, useBinaryFormat: true, binaryOptions: { readUnknownFields: false }, defaultTimeoutMs: CALL_TIMEOUT_MS, fetch: limitResponses(fetchResponse),
        interceptors: [declareVerification],
      });
      return { url, service: createClient(BulrushService, transport), avoidedUntilMs: 0 };
    }));
  }

  /** Returns nodes with the avoided ones last. */
  listCandidates(nodes: ApiNode[] = this.nodes): ApiNode[] {
    const nowMs = performance.now();
    return [...new Set(nodes)].sort((left, right) => Math.max(left.avoidedUntilMs, nowMs) - Math.max(right.avoidedUntilMs, nowMs));
  }

  /** Avoids node, unless error says only that it lacks some data. */
  recordFailure(node: ApiNode, error: unknown): void {
    if (error instanceof ConnectError && [Code.NotFound, Code.OutOfRange, Code.FailedPrecondition, Code.Canceled].includes(error.code)) return;
    const avoidanceMs = isInvalidResponse(error) ? INVALID_AVOIDANCE_MS : UNREACHABLE_AVOIDANCE_MS;
    node.avoidedUntilMs = Math.max(node.avoidedUntilMs, performance.now() + avoidanceMs);
  }

  /**
   * Returns the successful results of call, or throws an AggregateError if there is none. It calls a further node after each
   * failure and each hedge delay, and every node at most once unless options.retriesFailedNodes is set.
   */
  async queryNodes<Value>(call: (node: ApiNode, signal: AbortSignal) => Promise<Value>, options: QueryOptions<Value> = {}): Promise<[Value, ...Value[]]> {
    const { signal, initialCount = 1, hedgeDelayMs = HEDGE_DELAY_MS, stragglerTimeoutMs = STRAGGLER_TIMEOUT_MS } = options;
    const { secondResponseTimeoutMs, isComplete = (values) => values.length >= initialCount } = options;
    signal?.throwIfAborted();
    const remaining = [...(options.candidates ?? this.listCandidates())];
    const [values, errors, descriptions] = [[] as Value[], [] as unknown[], [] as string[]];
    const query = new AbortController();
    const endQuery = () => query.abort();
    const startTimer = (delayMs: number, action: () => void) => void waitForDuration(delayMs, query.signal).then(action, () => undefined);
    let openCount = 0;
    const addValue = (value: Value) => {
      if (values.push(value) === (secondResponseTimeoutMs ? 2 : 1)) startTimer(stragglerTimeoutMs, endQuery);
      else if (secondResponseTimeoutMs && values.length === 1) startTimer(secondResponseTimeoutMs, () => values.length === 1 && endQuery());
    };
    const scheduleRetry = (node: ApiNode, delayMs: number): void => startTimer(delayMs, () => void call(node, query.signal).then((value) => {
      if (query.signal.aborted) return;
      addValue(value);
      if (isComplete(values, errors)) endQuery();
    }, (error: unknown) => {
      if (query.signal.aborted) return;
      if (isTransientFailure(error)) scheduleRetry(node, Math.min(2 * delayMs, MAX_CALL_RETRY_DELAY_MS));
      else this.recordFailure(node, error);
    }));
    const callNextNode = async (): Promise<void> => {
      const node = remaining.shift();
      if (!node || query.signal.aborted) return;
      openCount++;
      try {
        const value = await call(node, query.signal);
        if (query.signal.aborted) return;
        addValue(value);
      } catch (error) {
        if (query.signal.aborted) return;
        this.recordFailure(node, error);
        errors.push(error);
        descriptions.push(`${node.url}: ${JSON.stringify(String(error))}`);
        if (options.retriesFailedNodes && isTransientFailure(error)) scheduleRetry(node, RETRY_DELAY_MS);
        void callNextNode();
      }
      openCount--;
      if (isComplete(values, errors) || openCount === 0) endQuery();
    };
    const scheduleHedge = (delayMs: number) => startTimer(delayMs, () => {
      void callNextNode();
      scheduleHedge(2 * delayMs);
    });
    signal?.addEventListener("abort", endQuery, { once: true });
    await new Promise((resolve) => {
      query.signal.addEventListener("abort", resolve, { once: true });
      for (let index = 0; index < initialCount; index++) void callNextNode();
      scheduleHedge(hedgeDelayMs);
    });
    signal?.removeEventListener("abort", endQuery);
    signal?.throwIfAborted();
    if (values.length === 0) throw new AggregateError(errors, `no node gave a valid response: ${descriptions.join("; ")}`);
    return values as [Value, ...Value[]];
  }
}
