import assert from "node:assert/strict";
import { test } from "node:test";

import { Code, ConnectError } from "@connectrpc/connect";

import { ExpiryQueue, MAX_EXPIRY_QUERY_COUNT, MAX_OPEN_EXPIRY_CALL_COUNT } from "../src/expiry-queue.js";
import { waitForDuration } from "../src/nodes.js";
import { createReader } from "./services.js";

test("many proofs of expiry take few calls, and a pruned second fails only its own", async () => {
  const [queryCount, prunedExpiry] = [12 * MAX_EXPIRY_QUERY_COUNT, 1];
  let [callCount, openCount, maxOpenCount] = [0, 0, 0];
  const { nodeSet } = createReader({
    getExpiryProofs: async ({ transfers }) => {
      callCount++;
      maxOpenCount = Math.max(maxOpenCount, ++openCount);
      await waitForDuration(5);
      openCount--;
      if (transfers.some(({ expiresAt }) => expiresAt === BigInt(prunedExpiry))) throw new ConnectError("pruned", Code.OutOfRange);
      return { proofs: transfers.map(({ id }) => ({ height: BigInt(id) })) };
    },
  });
  const queue = new ExpiryQueue(nodeSet.nodes[0]!, 33);
  const heights = await Promise.all(Array.from({ length: queryCount }, (_, index) => (
    queue.fetchProof(String(index), index % 3, Infinity).then(({ height }) => Number(height), () => undefined))));
  assert.deepEqual(heights, heights.map((_, index) => (index % 3 === prunedExpiry ? undefined : index)));
  assert.equal(callCount, 12);
  assert.ok(maxOpenCount <= MAX_OPEN_EXPIRY_CALL_COUNT, `${maxOpenCount} calls were open`);
});
