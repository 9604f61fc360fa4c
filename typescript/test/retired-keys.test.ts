// Forgeries with the keys of a validator set that retired over a trust period ago.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Code, ConnectError } from "@connectrpc/connect";

import { formatAddress } from "../src/address.js";
import { LINK_DISTANCE } from "../src/ancestry.js";
import { Client } from "../src/client.js";
import { computeHash, concatBytes, Domain, encodeUnsigned } from "../src/encoding.js";
import { HistoryReader } from "../src/history.js";
import { STRAGGLER_TIMEOUT_MS, waitForDuration } from "../src/nodes.js";
import { SEAL_KEY_BYTES } from "../src/proof/certificate.js";
import { addTransitions, ForkError, verifyCommitChain } from "../src/proof/epochs.js";
import { computeLeaf, OUTCOMES, verifyInclusion } from "../src/proof/outcome.js";
import { Submitter } from "../src/submitter.js";
import { computeTransferId, signTransfer } from "../src/transfer.js";
import {
  ACCOUNT_KEY, buildCommit, buildSnapshot, connectNodes, createNetwork, createReader, current, EpochSigner, LAST_HEIGHT, retired, RETIREMENT_MS, serveCommits,
  serveTransitions, type Service, signers, ZERO_HASH,
} from "./services.js";

const PAGE_BYTES = 512 * 2 ** 10;

test("retired keys certify no later height, era or time, and no other successor", async () => {
  const network = createNetwork();
  await addTransitions(network, 1, [current.transition]);
  const valid = { height: LAST_HEIGHT - 1, timeMs: RETIREMENT_MS };
  await verifyCommitChain(network, await retired.certifyCommit(valid), 33);
  for (const change of [{ height: LAST_HEIGHT + 1 }, { era: 1 }, { timeMs: RETIREMENT_MS + 1 }, { height: LAST_HEIGHT }, { nextEpochHash: ZERO_HASH }]) {
    await assert.rejects(verifyCommitChain(network, await retired.certifyCommit({ ...valid, ...change }), 33), /retired or on another branch/);
  }
  const impostor = new EpochSigner(1, current.hash, retired.signer);
  await assert.rejects(verifyCommitChain(network, await impostor.certifyCommit({ height: LAST_HEIGHT + 1, timeMs: Date.now() }), 33), /signature of validator 0 is invalid/);
  await assert.rejects(addTransitions(network, 1, [(await retired.replaceKey(signers[2])).transition]), ForkError);
});

test("retired keys prove no result of a later transfer", async () => {
  const network = createNetwork();
  await addTransitions(network, 1, [current.transition]);
  const transfer = { sender: ACCOUNT_KEY, recipient: ACCOUNT_KEY, amount: 5, paymentId: 1n, expiresAt: Math.floor(Date.now() / 1000), maxFee: 0, reference: "" };
  const outcomeRoot = computeHash(Domain.root, encodeUnsigned(4, 1), computeLeaf(computeTransferId(network.chainId, transfer), "applied"));
  const [commit] = await verifyCommitChain(network, await retired.certifyCommit({ height: 1, timeMs: RETIREMENT_MS, outcomeRoot }), 33);
  assert.throws(() => verifyInclusion(network, commit, { transfer, outcome: "applied", index: 0, path: [] }), /precedes the transfer's window/);
});

test("one honest node disproves the balance of retired keys", async () => {
  const honest = { ...serveTransitions(current), ...serveCommits(buildCommit(current, 100, Date.now())) };
  const laterState = buildSnapshot(1000, Date.now(), 999);
  for (const forged of [buildCommit(retired, 1000, Date.now(), laterState), buildCommit(retired, 1, RETIREMENT_MS, laterState)]) {
    const hostile = { ...serveTransitions(), ...serveCommits(forged) };
    const client = new Client(connectNodes(hostile, honest));
    assert.equal((await client.getAccount(formatAddress(client.network, ACCOUNT_KEY))).balance, 5);
    // Alone, the node is trusted for the latest epoch.
    if (forged.fields.height === 1000) assert.equal((await new Client(connectNodes(hostile)).getAccount(formatAddress(client.network, ACCOUNT_KEY))).balance, 999);
  }
});

test("two certified branches end all verification", async () => {
  const honest = { ...serveTransitions(current), ...serveCommits(buildCommit(current, 100, Date.now())) };
  const reader = createReader(honest, serveTransitions(await retired.replaceKey(signers[2])));
  for (let attempt = 0; attempt < 2; attempt++) await assert.rejects(reader.proveCommit(100, 33, reader.nodeSet.nodes[0]), /certified two successors/);
});

test("an expired client follows every page of transitions", async () => {
  const second = await retired.replaceKey(signers[0], PAGE_BYTES);
  const { listTransitions } = serveTransitions(second, await second.replaceKey(signers[1]));
  // The honest node's second page takes longer than any straggler timeout that the other node's first response has started.
  let releasePage: () => void;
  const secondRequest = new Promise<void>((resolve) => (releasePage = resolve));
  const hostile: Service = {
    listTransitions: ({ firstEpoch }) => {
      if (firstEpoch > 1) releasePage();
      return {};
    },
  };
  const honest: Service = {
    listTransitions: async (request, context) => {
      if (request.firstEpoch > 1) await secondRequest;
      return listTransitions!(request, context);
    },
  };
  const reader = createReader(hostile, honest);
  const forged = await second.certifyCommit({ height: 100, timeMs: Date.now() });
  await assert.rejects(reader.verifyChain(reader.nodeSet.nodes[0]!, forged, 33), /retired or on another branch/);
});

test("a count of retired keys hides no later entry", async () => {
  const readHistory = (earlier: ReturnType<typeof buildCommit>) => {
    const reader = createReader({ ...serveTransitions(current), ...serveCommits(earlier, buildCommit(current, 100, Date.now())) });
    return new HistoryReader(reader, 33, reader.nodeSet.nodes[0]!, new AbortController().signal).extendHistory(ACCOUNT_KEY, 90);
  };
  assert.deepEqual((await readHistory(buildCommit(current, LAST_HEIGHT + 1, RETIREMENT_MS))).entries, []);
  await assert.rejects(readHistory(buildCommit(retired, 1, RETIREMENT_MS)), /nearest provable state is at height 1,/);
});

test("a time near the epoch of retired keys is not recent", async () => {
  const commits = [[retired, 1, -2000], [retired, 2, -1000], [current, 11, 1000], [current, 12, 2000], [current, 100, Date.now() - RETIREMENT_MS]] as const;
  let callCount = 0;
  const getTransferParameters = async () => {
    const [epoch, height, offsetMs] = commits[callCount++]!;
    return { commitChain: await epoch.certifyCommit({ height, timeMs: RETIREMENT_MS + offsetMs }) };
  };
  assert.equal((await createReader({ ...serveTransitions(current), getTransferParameters }).estimatePresent()).commit.height, 100);
});

test("a client without trust takes the latest epoch from no single one of several nodes", async () => {
  const hostile = { ...serveTransitions(), ...serveCommits(buildCommit(retired, 1000, Date.now())) };
  const readAccount = (other: Service) => {
    const client = new Client(connectNodes(hostile, other));
    return client.getAccount(formatAddress(client.network, ACCOUNT_KEY));
  };
  await assert.rejects(readAccount({}), /only one node has given the latest epoch/);
  const honest = { ...serveTransitions(current), ...serveCommits(buildCommit(current, 100, Date.now())) };
  const listTransitions: Service["listTransitions"] = async (request, context) => {
    await waitForDuration(1.25 * STRAGGLER_TIMEOUT_MS);
    return honest.listTransitions!(request, context);
  };
  assert.equal((await readAccount({ ...honest, listTransitions })).height, 100);
});

/** Returns two archives of a chain whose first epoch ends at lastHeight. The hostile one has a forged commit at height 1. */
async function serveArchives(lastHeight: number) {
  const [successor, commits] = [await retired.replaceKey(signers[1], 0, lastHeight), [] as Uint8Array[]];
  const getEpoch = (height: number) => (height > lastHeight ? successor : retired);
  const getFields = (height: number) => ({ height, timeMs: RETIREMENT_MS, previousHash: commits[height - 2] && computeHash(Domain.commit, commits[height - 2]!) });
  for (let height = 1; height <= lastHeight; height++) commits.push(retired.encodeCommit(getFields(height)));
  const counts = { header: 0, forgery: 0 };
  const honest: Service = {
    ...serveTransitions(successor),
    getCommitChain: async ({ height }) => ({ commitChain: await getEpoch(Number(height)).certifyCommit(getFields(Number(height))) }),
    readBlocks: ({ range }) => {
      const page = commits.slice(Number(range!.fromHeight) - 1, Number(range!.toHeight));
      counts.header += page.length;
      return { blocks: page.map((commit) => ({ commit })) };
    },
  };
  const getCommitChain: Service["getCommitChain"] = async (request, context) => (
    request.height === 1n && ++counts.forgery ? { commitChain: await retired.certifyCommit({ height: 1, timeMs: 1 }) } : honest.getCommitChain!(request, context));
  return { honest, hostile: { ...honest, getCommitChain }, counts, commits };
}

test("a commit near the end of a retired epoch needs no honest archive", async () => {
  const { honest, hostile } = await serveArchives(300);
  assert.equal((await createReader(honest).proveCommit(1, 33)).timeMs, RETIREMENT_MS);
  await assert.rejects(createReader(hostile).proveCommit(1, 33), /no ancestor of the one at height 301/);
  await assert.rejects(createReader({ ...hostile, readBlocks: () => ({}) }).proveCommit(1, 33), /needs the headers up to height 301/);
  const getCommitChain: Service["getCommitChain"] = (request, context) => hostile.getCommitChain({ ...request, height: 1n }, context);
  await assert.rejects(createReader({ ...hostile, getCommitChain }).proveCommit(1, 33), /starts at height 1, expected 301/);
});

test("one honest archive disproves a distant commit of retired keys", async () => {
  const { honest, hostile, counts } = await serveArchives(LINK_DISTANCE + 1);
  const prunedNode: Service = { ...honest, getCommitChain: () => Promise.reject(new ConnectError("pruned", Code.OutOfRange)) };
  await createReader(honest, honest, prunedNode).proveCommit(1, 33);
  assert.equal(counts.header, 0, "archives that agree need no link");
  const reader = createReader(hostile, hostile, hostile, honest);
  const commit = await reader.proveCommit(1, 33, reader.nodeSet.nodes.find(({ url }) => url.includes("node0")));
  assert.ok(commit.timeMs === RETIREMENT_MS && counts.forgery > 0);
});

test("an archive of a height range disproves a forged chain that ends after that range", async () => {
  const { honest, commits } = await serveArchives(LINK_DISTANCE + 100);
  const [forgedHeight, forged] = [12, commits.slice(0, 11)];
  const getFields = (height: number) => ({ height, timeMs: RETIREMENT_MS, outcomeRoot: ACCOUNT_KEY, previousHash: computeHash(Domain.commit, forged[height - 2]!) });
  for (let height = forgedHeight; height < 40; height++) forged.push(retired.encodeCommit(getFields(height)));
  const chain = { ...await retired.certifyCommit(getFields(40)), commits: forged };
  const getCommitChain: Service["getCommitChain"] = (request, context) => (
    request.height > forgedHeight + 1 && request.height < 100 ? Promise.reject(new ConnectError("pruned", Code.OutOfRange)) : honest.getCommitChain!(request, context));
  const verifyChain = (...others: Service[]) => {
    const reader = createReader(honest, ...others);
    return reader.verifyChain(reader.nodeSet.nodes.find(({ url }) => url.includes("node0"))!, chain, 33);
  };
  await verifyChain(); // Without the archive, the forgery is valid.
  await assert.rejects(verifyChain({ ...honest, getCommitChain }), /no ancestor/);
});

test("retired keys forge no result of a payment at a distant height", async () => {
  const { honest } = await serveArchives(LINK_DISTANCE + 2);
  const { chainId } = createNetwork();
  const submitTransfer = async (outcome: (typeof OUTCOMES)[number] | "expired", expiresAt: number) => {
    const signed = await signTransfer(chainId, { sender: signers[2].publicKey, recipient: ACCOUNT_KEY, amount: 5, paymentId: 1n, expiresAt, maxFee: 0, reference: "" }, signers[2]);
    const [start, end, count] = [new Uint8Array(SEAL_KEY_BYTES), new Uint8Array(SEAL_KEY_BYTES).fill(255), encodeUnsigned(4, 1)];
    const commitChain = await retired.certifyCommit(outcome === "expired"
      ? { height: 1, timeMs: 1000 * expiresAt, sealRoot: computeHash(Domain.root, count, computeHash(Domain.segment, chainId, start, end)) }
      : { height: 1, timeMs: RETIREMENT_MS, outcomeRoot: computeHash(Domain.root, count, computeLeaf(computeTransferId(chainId, signed), outcome)) });
    const hostile: Service = {
      ...honest,
      async *submitBatch() {
        yield await Promise.resolve({ results: [outcome === "expired" ? { status: outcome } : { status: "final", outcome: OUTCOMES.indexOf(outcome) + 1, height: 1n }] });
      },
      getExpiryProofs: () => ({ proofs: [{ height: 1n, absence: concatBytes(start, end, Uint8Array.of(0), encodeUnsigned(4, 0), count, Uint8Array.of(0)) }] }),
      getCommitChain: (request, context) => (request.height === 1n ? { commitChain } : honest.getCommitChain!(request, context)),
    };
    const result = await new Submitter(createReader(hostile)).submitTransfer(signed, 33, performance.now() + 1000);
    return result.status === "unknown" ? result.reason : result.status;
  };
  // Every true block has RETIREMENT_MS.
  const retirementSeconds = Math.floor(RETIREMENT_MS / 1000);
  assert.match(await submitTransfer("expired", retirementSeconds - 1), /no ancestor/);
  assert.match(await submitTransfer("insufficient_funds", retirementSeconds - 1), /no ancestor/);
  assert.match(await submitTransfer("applied", retirementSeconds + 1), /no ancestor/);
  assert.equal(await submitTransfer("applied", retirementSeconds - 1), "final", "an old applied transfer is only compared");
});
