import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import process from "node:process";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath, URL } from "node:url";

const HASH = "01".repeat(32);
const FINAL = { status: "final", outcome: "applied", retryable: false };

/**
 * Runs transfer.js against a mock node that reports the nonce 7.
 * @param {(attemptCount: number) => object | undefined} getResult the result of a Submit call; undefined closes its connection
 * @param {string[][]} extraArgumentsByRun nothing, NONCE, or the arguments from AMOUNT on. Consecutive runs share the key file; the last one is returned
 * @param {boolean} usesSymbolicLinks
 * @param {string[]} chainIdsByRun a missing element selects HASH
 * @param {Map<string, string>} orderedSignatures the first signature that the mock received for each nonce
 * @param {object} genesis
 */
async function runAgainstMock(getResult, extraArgumentsByRun = [[]], usesSymbolicLinks = false, chainIdsByRun = [], orderedSignatures = new Map(), genesis = {}) {
  /** @type {string[]} */
  const submissions = [];
  const server = createServer(async (request, response) => {
    const body = await text(request);
    if (request.url?.endsWith("/GetAccount")) {
      response.end(JSON.stringify({ nonce: JSON.parse(body).wait_for_new_blocks ? "7" : "6" }));
      return;
    }
    if (request.url?.endsWith("/GetGenesis")) {
      response.end(JSON.stringify({ genesis: JSON.stringify(genesis) }));
      return;
    }
    if (request.url?.endsWith("/GetSignatures")) {
      // The height of each result is its nonce.
      response.end(JSON.stringify({ signature_prefix: String(BigInt(`0x${orderedSignatures.get(JSON.parse(body).height)?.slice(0, 16)}`)) }));
      return;
    }
    const result = getResult(submissions.push(body));
    if (result) {
      const [{ nonce, signature }] = JSON.parse(body).transfers;
      orderedSignatures.set(nonce, orderedSignatures.get(nonce) ?? signature);
      response.end(JSON.stringify({ results: [{ height: nonce, ...result }] }));
    } else {
      response.destroy();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const directory = mkdtempSync(join(tmpdir(), "transfer-"));
  try {
    const keyPath = join(directory, "payer.key");
    writeFileSync(keyPath, JSON.stringify({ public_key: HASH, seed: HASH }));
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    const script = fileURLToPath(new URL("transfer.js", import.meta.url));
    let output = "";
    const exitStatuses = [];
    for (const extraArguments of extraArgumentsByRun) {
      const linkPath = join(directory, `link${exitStatuses.length}`);
      symlinkSync(keyPath, linkPath);
      /** @type {string} */
      const chainId = chainIdsByRun[exitStatuses.length] ?? HASH;
      const paymentArguments = extraArguments.length > 1 ? extraArguments : ["5000", ...extraArguments];
      const child = spawn(process.execPath, [script, `http://127.0.0.1:${port}`, chainId, usesSymbolicLinks ? linkPath : keyPath, HASH, ...paymentArguments]);
      [output] = await Promise.all([text(child.stdout), once(child, "exit")]);
      exitStatuses.push(child.exitCode);
    }
    return { result: JSON.parse(output), exitStatus: exitStatuses.at(-1), exitStatuses, submissions };
  } finally {
    server.close();
    rmSync(directory, { recursive: true });
  }
}

test("a closed connection is followed by the same transfer", async () => {
  const { result, exitStatus, submissions } = await runAgainstMock((attemptCount) => (attemptCount > 1 ? FINAL : undefined));
  assert.deepEqual([exitStatus, result.nonce, submissions], [0, "7", [submissions[0], submissions[0]]]);
});

test("without any response the status is unknown, with the id and the nonce", async () => {
  const { result, exitStatus } = await runAgainstMock(() => undefined);
  assert.deepEqual([exitStatus, result.status, result.nonce, result.id.length], [1, "unknown", "7", 64]);
});

test("a refusal after a closed connection is unknown", async () => {
  const refusal = { status: "refused", reason: "no_quorum", retryable: true, retry_after_ms: 0 };
  const { result } = await runAgainstMock((attemptCount) => (attemptCount > 1 ? refusal : undefined));
  assert.equal(result.status, "unknown");
});

test("NONCE replaces the nonce of the node", async () => {
  const { result } = await runAgainstMock(() => FINAL, [["3"]]);
  assert.equal(result.nonce, "3");
});

test("no new payment starts while one is undecided", async () => {
  const refusal = { status: "refused", reason: "no_quorum", retryable: true, retry_after_ms: 0 };
  const { exitStatuses, submissions } = await runAgainstMock((attemptCount) => (attemptCount > 5 ? FINAL : refusal), [[], [], ["7"], []]);
  assert.deepEqual([exitStatuses, submissions.length], [[1, 1, 0, 0], 7]);
});

test("a new payment follows the last consumed nonce, although the node lags", async () => {
  for (const firstArguments of [[], ["7"]]) {
    const { result } = await runAgainstMock(() => FINAL, [firstArguments, [], []]);
    assert.equal(result.nonce, "9");
  }
});

test("a new payment never takes the id of an undecided run with NONCE, whose retry is never refused", async () => {
  const timeout = { status: "unknown", reason: "timeout", retryable: true, retry_after_ms: 0 };
  const refusal = { ...timeout, status: "refused", reason: "no_quorum" };
  const { result, submissions } = await runAgainstMock((attemptCount) => (attemptCount > 5 ? refusal : timeout), [["7"], [], ["7"]]);
  assert.deepEqual([result.status, submissions.length], ["unknown", 10]);
});

test("symbolic links to one key share its state", async () => {
  const { result } = await runAgainstMock(() => FINAL, [[], []], true);
  assert.equal(result.nonce, "8");
});

test("a payment that is undecided on another chain is not signed again", async () => {
  const timeout = { status: "unknown", reason: "timeout", retryable: true, retry_after_ms: 0 };
  const newChainId = "02".repeat(32);
  for (const firstArguments of [[], ["7"]]) {
    // The second run consumes a later nonce, on the old chain or on the new one.
    for (const secondChainId of [HASH, newChainId]) {
      const { exitStatuses, submissions } = await runAgainstMock((attemptCount) => (attemptCount > 5 ? FINAL : timeout),
        [firstArguments, ["8"], ["7"], ["9"]], false, [HASH, secondChainId, newChainId, newChainId]);
      assert.deepEqual([exitStatuses, submissions.length], [[1, 0, 1, 0], 7]);
    }
  }
});

test("the equal payment of another key directory is not reported as applied", async () => {
  for (const extraArguments of [[], ["7"]]) {
    const orderedSignatures = new Map();
    const first = await runAgainstMock(() => FINAL, [extraArguments, ["7"], [], ["7"]], false, [], orderedSignatures);
    assert.deepEqual(first.exitStatuses, [0, 0, 0, 0]);
    const { exitStatuses, result } = await runAgainstMock(() => FINAL, [extraArguments, ["7"]], false, [], orderedSignatures);
    assert.deepEqual([exitStatuses, result.status, result.reason], [[1, 1], "unknown", "nonce_conflict"]);
  }
});

test("the stale_nonce of another payment keeps an undecided one from being signed on another chain", async () => {
  const timeout = { status: "unknown", reason: "timeout", retryable: true, retry_after_ms: 0 };
  const stale = { status: "refused", reason: "stale_nonce", retryable: false };
  const { submissions } = await runAgainstMock((attemptCount) => (attemptCount > 5 ? stale : timeout),
    [["7"], ["500", "7"], ["7"], ["8"]], false, [HASH, HASH, "02".repeat(32)]);
  assert.equal(submissions.length, 7);
});

test("a final payment is not signed again on another chain, but another one with its nonce is", async () => {
  const newChainId = "02".repeat(32);
  const { exitStatuses, submissions } = await runAgainstMock(() => FINAL, [["7"], ["7"], ["500", "7"]], false, [HASH, newChainId, newChainId]);
  assert.deepEqual([exitStatuses.slice(0, 2), submissions.map((body) => JSON.parse(body).transfers[0].amount)], [[0, 1], ["5000", "500"]]);
});

test("an equal payment of the new chain does not stand for one of the old chain", async () => {
  const newChainId = "02".repeat(32);
  const orderedSignatures = new Map();
  const getResult = (/** @type {number} */ attemptCount) => {
    if (attemptCount === 2) orderedSignatures.clear(); // The new chain starts.
    return FINAL;
  };
  const { exitStatuses, submissions } = await runAgainstMock(getResult, [["7"], [], ["7"], []], false,
    [HASH, newChainId, newChainId, newChainId], orderedSignatures);
  assert.deepEqual([exitStatuses, submissions.length], [[0, 0, 1, 0], 3]);
});

test("on a chain from an export, an unrecorded payment with NONCE requires NONCE_CHAIN_ID", async () => {
  const oldChainId = "02".repeat(32);
  const { exitStatuses, submissions } = await runAgainstMock((attemptCount) => (attemptCount === 3 ? { status: "unknown" } : FINAL),
    [["7"], ["7"], ["5000", "7", oldChainId], ["5000", "7", HASH], ["7"], [], ["8"]], false, [], new Map(), { predecessor_chain_id: oldChainId });
  assert.deepEqual([exitStatuses, submissions.length], [[1, 1, 1, 0, 0, 1, 0], 4]);
});

test("a permanent refusal of a retry is unknown", async () => {
  const timeout = { status: "unknown", reason: "timeout", retryable: true, retry_after_ms: 0 };
  const refusal = { status: "refused", reason: "invalid_signature", retryable: false };
  const { result, submissions } = await runAgainstMock((attemptCount) => (attemptCount > 5 ? refusal : timeout), [[], ["7"], [], ["7"]]);
  assert.deepEqual([result.status, submissions.length], ["unknown", 7]);
});

test("the error for a damaged key file does not quote it", () => {
  const directory = mkdtempSync(join(tmpdir(), "transfer-"));
  try {
    const keyPath = join(directory, "payer.key");
    writeFileSync(keyPath, `{"seed": ${"ab".repeat(32)}"}`);
    const script = fileURLToPath(new URL("transfer.js", import.meta.url));
    const { status, stderr } = spawnSync(process.execPath, [script, "unused", HASH, keyPath, HASH, "5000"], { encoding: "utf8" });
    assert.deepEqual([status, stderr.includes("abababab")], [1, false]);
  } finally {
    rmSync(directory, { recursive: true });
  }
});
