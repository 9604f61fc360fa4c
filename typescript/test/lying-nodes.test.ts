// Responses that are outdated or too large, from nodes without validator keys.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Code, ConnectError } from "@connectrpc/connect";

import { formatAddress } from "../src/address.js";
import { Client } from "../src/client.js";
import { concatBytes, encodeUnsigned, encodeVarint, utf8ToBytes } from "../src/encoding.js";
import { NodeSet, STRAGGLER_TIMEOUT_MS, waitForDuration } from "../src/nodes.js";
import { addTransitions } from "../src/proof/epochs.js";
import { ACCOUNT_KEY, buildCommit, buildSnapshot, connectNodes, current, serveCommits, serveTransitions, type Service, signers } from "./services.js";

const ELEMENT_LIMIT = 2 ** 18;
const END_OF_STREAM = encodeEnvelope(2, utf8ToBytes("{}"));

function buildState(height: number, balance: number) {
  const timeMs = Date.now();
  return buildCommit(current, height, timeMs, buildSnapshot(height, timeMs, balance));
}

function serveStates(...states: ReturnType<typeof buildState>[]): Service {
  return { ...serveTransitions(current), ...serveCommits(...states) };
}

async function fetchBalance(...services: Service[]): Promise<number> {
  const client = new Client(connectNodes(...services));
  return (await client.getAccount(formatAddress(client.network, ACCOUNT_KEY))).balance;
}

test("an outdated state loses to that of a node whose read index is delayed", async () => {
  const honest = serveStates(buildState(101, 1));
  let waitCount = 0;
  const getAccount: Service["getAccount"] = async (request, context) => {
    if (request.waitForNewBlocks && ++waitCount) await new Promise((resolve) => context.signal.addEventListener("abort", resolve));
    return honest.getAccount!(request, context);
  };
  assert.equal(await fetchBalance(serveStates(buildState(100, 9)), { ...honest, getAccount }), 1);
  assert.equal(waitCount, 1);
});

test("an outdated state loses to one whose proof is late", async () => {
  const honest = serveStates(buildState(101, 1));
  const getCommitChain: Service["getCommitChain"] = async (request, context) => {
    await waitForDuration(1.25 * STRAGGLER_TIMEOUT_MS);
    return honest.getCommitChain!(request, context);
  };
  assert.equal(await fetchBalance(serveStates(buildState(100, 9)), { ...honest, getCommitChain }), 1);
});

test("a state is refused unless a node has passed the read index at or below its height", async () => {
  const stalled = serveStates(buildState(100, 9));
  const getAccount: Service["getAccount"] = (request, context) => {
    if (request.waitForNewBlocks) throw new ConnectError("no_quorum", Code.Unavailable);
    return stalled.getAccount!(request, context);
  };
  await assert.rejects(fetchBalance({ ...stalled, getAccount }), /no_quorum/);
  await assert.rejects(fetchBalance({ ...stalled, getAccount }, { ...stalled, getAccount: () => ({ height: 200n }) }), /follows the chain beyond height 100/);
});

test("an earlier snapshot is no state at the reported height", async () => {
  await assert.rejects(fetchBalance(serveStates(buildCommit(current, 101, Date.now(), buildSnapshot(100, Date.now() - 1000, 9)))), /state at height 100, expected 101/);
});

test("a read is never below a final transfer that the client has seen", async () => {
  const [old, latest] = [buildState(100, 9), buildState(101, 1)];
  const reportedStates = [latest, old, old, latest];
  const getAccount = () => {
    const { fields, proof } = reportedStates.shift()!;
    return { height: BigInt(fields.height), proof };
  };
  const client = new Client(connectNodes({ ...serveStates(old, latest), getAccount }));
  for (let index = 0; index < 2; index++) assert.equal((await client.getAccount(formatAddress(client.network, ACCOUNT_KEY))).balance, 1);
  assert.equal(reportedStates.length, 0);
});

test("a node that lacks a transfer is called again after the read index", async () => {
  const calls: string[] = [];
  const getProof = () => {
    throw new ConnectError("no such transfer", calls.push("proof") === 1 ? Code.NotFound : Code.OutOfRange);
  };
  const getAccount: Service["getAccount"] = ({ waitForNewBlocks }) => ({ height: BigInt(calls.push(`wait ${waitForNewBlocks}`)) });
  await assert.rejects(new Client(connectNodes({ getProof, getAccount })).fetchProofFile("00".repeat(32)), /out_of_range/);
  assert.deepEqual(calls, ["proof", "wait true", "proof"]);
});

test("a payment is not signed at a threshold above that of a change", async () => {
  // The only validator of each epoch gives 66%, so the limit is lowered after the transition is verified.
  const getTransferParameters = async () => ({ commitChain: await current.certifyCommit({ height: 100, timeMs: Date.now() }) });
  const sendPayment = async (service: Service) => {
    const options = connectNodes({ getTransferParameters, ...service });
    await addTransitions(options.network, 1, [current.transition]);
    options.network.epochs[1] = { ...options.network.epochs[1]!, thresholdLimit: 41 };
    const store = { loadRecord: () => Promise.resolve(undefined), compareAndSwap: () => Promise.reject(new Error("the transfer was signed")) };
    return new Client({ ...options, thresholdPercent: 50 }).sendPayment(signers[0], store, { recipient: formatAddress(options.network, signers[1].publicKey), amount: 1 });
  };
  await assert.rejects(sendPayment(serveTransitions()), /certified at only 41%, expected 50%/);
  await assert.rejects(sendPayment(serveTransitions(current)), /the transfer was signed/);
});

function repeatBytes(bytes: number[], count: number): Uint8Array {
  return Uint8Array.from({ length: bytes.length * count }, (_, index) => bytes[index % bytes.length]!);
}

function encodeEnvelope(flags: number, message: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(flags), encodeUnsigned(4, message.length), message);
}

/** Returns a service that responds with body, in chunks of chunkBytes. */
function serveBody(body: Uint8Array, contentType: string, status = 200, chunkBytes = 2 ** 16) {
  const fetchResponse = () => Promise.resolve(new Response(new ReadableStream({
    start(controller) {
      for (let offset = 0; offset < body.length; offset += chunkBytes) controller.enqueue(body.slice(offset, offset + chunkBytes));
      controller.close();
    },
  }), { status, headers: { "Content-Type": `application/${contentType}` } }));
  return new NodeSet(["http://node.test"], fetchResponse).nodes[0]!.service;
}

async function countResults(body: Uint8Array, chunkBytes?: number): Promise<number> {
  let resultCount = 0;
  for await (const { results } of serveBody(body, "connect+proto", 200, chunkBytes).submitBatch({})) resultCount += results.length;
  return resultCount;
}

test("a response with too many elements is refused before it is decoded", async () => {
  const readBlocks = (body: Uint8Array) => serveBody(body, "proto").readBlocks({});
  assert.equal((await readBlocks(repeatBytes([0x0a, 0], ELEMENT_LIMIT - 1))).blocks.length, ELEMENT_LIMIT - 1);
  await assert.rejects(readBlocks(repeatBytes([0x0a, 0], ELEMENT_LIMIT)), /over 262144 elements/);
  const entries = repeatBytes([0x42, 0], ELEMENT_LIMIT);
  await assert.rejects(readBlocks(concatBytes(Uint8Array.of(0x0a), encodeVarint(entries.length), entries)), /over 262144 elements/);
  // The decoder would read this varint as the length of a block.
  await assert.rejects(readBlocks(concatBytes(Uint8Array.of(0x08), encodeVarint(entries.length), entries)), /wire type 0/);
  await assert.rejects(readBlocks(repeatBytes([0x10, 1], 8 * ELEMENT_LIMIT + 1)), /fields/);
  await assert.rejects(readBlocks(new Uint8Array(32 * 2 ** 20 + 1)), /exceeds 33554432 bytes/);
});

test("the limits cover all messages of a stream, and the JSON of errors", async () => {
  const message = encodeEnvelope(0, repeatBytes([0x0a, 0], 3));
  for (const chunkBytes of [1, 7, 100]) assert.equal(await countResults(concatBytes(message, message, END_OF_STREAM), chunkBytes), 6);
  const half = encodeEnvelope(0, repeatBytes([0x0a, 0], ELEMENT_LIMIT / 2));
  await assert.rejects(countResults(concatBytes(half, half, END_OF_STREAM)), /over 262144 elements/);
  const error = { code: "internal", details: Array.from({ length: 2 ** 15 }, () => ({})) };
  await assert.rejects(countResults(encodeEnvelope(2, utf8ToBytes(JSON.stringify({ error })))), /exceeds 65536 bytes/);
  await assert.rejects(serveBody(utf8ToBytes(JSON.stringify(error)), "json", 500).readBlocks({}), /exceeds 65536 bytes/);
});

test("random bytes are refused or decoded, with at most one element per two bytes", async () => {
  let state = 1;
  const drawNumber = (limit: number) => (state = (state * 48_271) % (2 ** 31 - 1)) % limit;
  const alphabet = [0, 0, 1, 2, 4, 0x08, 0x0a, 0x0a, 0x0b, 0x0c, 0x10, 0x42, 0x78, 0x80, 0xff];
  let decodedCount = 0;
  for (let index = 0; index < 2000; index++) {
    const body = Uint8Array.from({ length: drawNumber(12) }, () => alphabet[drawNumber(alphabet.length)]!);
    const response = await serveBody(body, "proto").readBlocks({}).catch((error: unknown) => assert.ok(error instanceof ConnectError));
    if (response && ++decodedCount) assert.ok(2 * response.blocks.length <= body.length);
  }
  assert.ok(decodedCount > 100);
});
