// Deposit streams beside a node whose responses are valid, but slow and minimal.
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";

import { Code, ConnectError } from "@connectrpc/connect";

import { formatAddress } from "../src/address.js";
import { DepositReader } from "../src/deposits.js";
import { computeHash, Domain, VerificationError } from "../src/encoding.js";
import { NodeSet, waitForDuration } from "../src/nodes.js";
import { ACCOUNT_KEY, buildSnapshot, createNetwork, createReader, current, serveTransitions, type Service, ZERO_HASH } from "./services.js";

const [FIRST_HEIGHT, FINAL_HEIGHT] = [100, 180];

/** Empty blocks that are an hour old, each with a provable state. */
const blocks = new Map<number, { fields: Parameters<typeof current.encodeCommit>[0]; proof: Uint8Array }>();
for (let [height, previousHash] = [FIRST_HEIGHT - 1, ZERO_HASH as Uint8Array]; height <= FINAL_HEIGHT; height++) {
  const timeMs = Date.now() - 3_600_000;
  const { proof, snapshotRoot } = buildSnapshot(height, timeMs, 5);
  const fields = { height, timeMs, snapshotRoot, previousHash, outcomeCount: 0 };
  blocks.set(height, { fields, proof });
  previousHash = computeHash(Domain.commit, current.encodeCommit(fields));
}

function serveBlocks(maxBlockCount: number, delayMs: number): Service {
  return {
    ...serveTransitions(current),
    getCommitChain: async ({ height }) => ({ commitChain: await current.certifyCommit(blocks.get(Number(height))!.fields) }),
    getAccount: () => ({ height: BigInt(FINAL_HEIGHT), proof: blocks.get(FINAL_HEIGHT)!.proof }),
    getAccountProofs: () => {
      throw new ConnectError("the node is no archive", Code.FailedPrecondition);
    },
    readBlocks: async ({ range }, { signal }) => {
      await waitForDuration(delayMs, signal);
      const page = [...blocks.values()].filter(({ fields }) => fields.height >= range!.fromHeight).slice(0, maxBlockCount);
      return { blocks: page.map(({ fields }) => ({ commit: current.encodeCommit(fields) })) };
    },
  };
}

function serveNearestStates(delayMs: number): Service {
  const getAccountProofs: Service["getAccountProofs"] = async ({ height }, { signal }) => {
    await waitForDuration(delayMs, signal);
    const state = { commitHeight: height, proof: blocks.get(Number(height))!.proof };
    return { earlier: state, later: state };
  };
  return { ...serveBlocks(Infinity, 0), getAccountProofs };
}

/** Returns the next height of each page up to FINAL_HEIGHT, or of the first maxPageCount. The stream begins with the first of services. */
async function listPageEnds(addressCount: number, maxPageCount: number, ...services: Service[]): Promise<number[]> {
  const [chain, heights] = [createReader(...services), [] as number[]];
  chain.nodeSet.nodes.sort((left, right) => left.url.localeCompare(right.url));
  const addresses = Array.from({ length: addressCount }, () => formatAddress(chain.network, ACCOUNT_KEY));
  for await (const { next } of new DepositReader(chain, 33, { addresses, from: { height: FIRST_HEIGHT, index: 0 } }).streamPages()) {
    if (heights.push(next.height) === maxPageCount || next.height > FINAL_HEIGHT) break;
  }
  return heights;
}

test("a lagging stream accepts no short page of an archive", async () => {
  assert.deepEqual(await listPageEnds(1, 3, serveNearestStates(0)), [FIRST_HEIGHT + 1, FINAL_HEIGHT + 1]);
});

test("the blocks replace the histories of a slow archive", async () => {
  assert.deepEqual(await listPageEnds(1, 2, serveNearestStates(2500), serveBlocks(Infinity, 0)), [FINAL_HEIGHT + 1]);
});

test("a lagging stream leaves a node that gives one block at a time", async () => {
  const heights = await listPageEnds(101, 10, serveBlocks(1, 500), serveBlocks(Infinity, 0));
  assert.deepEqual([heights[0], heights.at(-1)], [FIRST_HEIGHT + 1, FINAL_HEIGHT + 1]);
});

test("a stream calls a failed node again while another is silent", async () => {
  let [failingCallCount, silentCallCount] = [0, 0];
  const healthy = serveBlocks(Infinity, 0);
  const heights = await listPageEnds(101, 1, {
    ...healthy,
    readBlocks: (request, callContext) => {
      if (++failingCallCount === 1) throw new ConnectError("the node restarts", Code.Unavailable);
      return failingCallCount === 2 ? { blocks: [] } : healthy.readBlocks!(request, callContext);
    },
  }, {
    ...healthy,
    // Its page of one block ends a query that has not retried the first node.
    readBlocks: (request, callContext) => {
      silentCallCount++;
      return serveBlocks(1, 20_000).readBlocks!(request, callContext);
    },
  });
  assert.deepEqual([heights, failingCallCount, silentCallCount], [[FINAL_HEIGHT + 1], 3, 1]);
});

test("retries skip pruned and invalid nodes, and do not prolong a query", { timeout: 20_000 }, async () => {
  const errors = [new ConnectError("pruned", Code.OutOfRange), new VerificationError("invalid"), new Error("transient"), new Error("slow")];
  const nodeSet = new NodeSet(errors.map((_, index) => `http://node${index}.invalid`));
  const callCounts = errors.map(() => 0);
  let markRetried: () => void;
  const retried = new Promise<void>((resolve) => (markRetried = resolve));
  await assert.rejects(nodeSet.queryNodes(async (node) => {
    const index = nodeSet.nodes.indexOf(node);
    if (++callCounts[index]! > 1) {
      markRetried();
      await new Promise(() => undefined);
    }
    if (index === 3) await retried;
    throw errors[index]!;
  }, { retriesFailedNodes: true }), { errors });
  assert.deepEqual(callCounts, [1, 1, 2, 1]);
});

test("blocks that lose time leave the link to the histories", async (context) => {
  const [getTime, getDuration] = [Date.now.bind(Date), performance.now.bind(performance)];
  let [skippedMs, blockCallCount, stateCallCount] = [0, 0, 0];
  context.mock.method(Date, "now", () => getTime() + skippedMs);
  context.mock.method(performance, "now", () => getDuration() + skippedMs);
  const [blockService, stateService] = [serveBlocks(1, 0), serveNearestStates(50)];
  // Each block takes 4 s. The first read of a state fails, and so does one beside which a block is read.
  const heights = await listPageEnds(1, 10, {
    ...stateService,
    readBlocks: (request, callContext) => {
      [skippedMs, blockCallCount] = [skippedMs + 4000, blockCallCount + 1];
      return blockService.readBlocks!(request, callContext);
    },
    getAccountProofs: async (request, callContext) => {
      const [countBefore, response] = [blockCallCount, await stateService.getAccountProofs!(request, callContext)];
      if (stateCallCount++ === 0 || blockCallCount > countBefore) throw new ConnectError("the link is full", Code.FailedPrecondition);
      return response;
    },
  });
  assert.deepEqual(heights, [FIRST_HEIGHT + 1, FIRST_HEIGHT + 2, FIRST_HEIGHT + 3, FINAL_HEIGHT + 1]);
});

test("a stall does not pause the blocks of a current stream", async (context) => {
  const [stallHeight, stallMs, blockService] = [FIRST_HEIGHT + 3, 7000, serveBlocks(1, 0)];
  const getDuration = performance.now.bind(performance);
  let [lagMs, skippedMs, stateCallCount] = [0, 0, 0];
  context.mock.method(Date, "now", () => blocks.get(FINAL_HEIGHT)!.fields.timeMs + lagMs);
  context.mock.method(performance, "now", () => getDuration() + skippedMs);
  const heights = await listPageEnds(1, 10, {
    ...blockService,
    // The first block after the stall has the time of its start.
    readBlocks: (request, callContext) => {
      lagMs = Number(request.range!.fromHeight) === stallHeight ? stallMs : 0;
      skippedMs += lagMs;
      return blockService.readBlocks!(request, callContext);
    },
    getAccountProofs: (request, callContext) => {
      stateCallCount++;
      return blockService.getAccountProofs!(request, callContext);
    },
  });
  // A pause would start a second attempt of the histories.
  assert.deepEqual([heights.at(-1), skippedMs, stateCallCount], [FIRST_HEIGHT + 10, stallMs, 1]);
});

test("a stream leaves nothing in its signal, which still ends it", async (context) => {
  // On Node.js 20, each call leaves an entry in its signals.
  const combineSignals = context.mock.method(AbortSignal, "any");
  for (const [addressCount, service] of [[101, serveBlocks(1, 0)], [1, serveNearestStates(0)]] as const) {
    const [chain, controller, reason] = [createReader(service), new AbortController(), new Error("the caller has stopped")];
    const addresses = Array.from({ length: addressCount }, () => formatAddress(chain.network, ACCOUNT_KEY));
    const pages = new DepositReader(chain, 33, { addresses, from: { height: FIRST_HEIGHT, index: 0 }, signal: controller.signal }).streamPages();
    while ((await pages.next()).value.next.height <= FINAL_HEIGHT) assert.equal(getEventListeners(controller.signal, "abort").length, 0);
    const pending = pages.next();
    controller.abort(reason);
    await assert.rejects(pending, reason);
    assert.ok(!combineSignals.mock.calls.some(({ arguments: [signals] }) => signals.includes(controller.signal)));
  }
});

test("a change below the threshold hides no earlier block of a page", async () => {
  const [limitedHeight, limitedEpoch] = [FIRST_HEIGHT + 10, { ...createNetwork().epochs[0], thresholdLimit: 20 }];
  const chain = createReader(serveBlocks(Infinity, 0));
  const proveCommit = chain.proveCommit.bind(chain);
  // The last block of the epoch has no sufficient certificate either. The first failure has fetched the transition.
  chain.proveCommit = async (height, ...others) => {
    const commit = await proveCommit(height, ...others);
    if (height < limitedHeight - 1) return commit;
    chain.network.epochs[2] = { ...limitedEpoch, firstHeight: limitedHeight, firstEra: 2, startTimeMs: Date.now() };
    throw new Error("the proof reaches 20%");
  };
  await Promise.all([...blocks.keys()].map((height) => proveCommit(height, 33)));
  const addresses = Array.from({ length: 101 }, () => formatAddress(chain.network, ACCOUNT_KEY));
  const options = { addresses, from: { height: FIRST_HEIGHT, index: 0 }, onRetry: (error: unknown) => assert.ifError(error) };
  assert.equal((await new DepositReader(chain, 33, options).streamPages().next()).value.next.height, FIRST_HEIGHT + 5);
});
