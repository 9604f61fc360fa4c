import assert from "node:assert/strict";
import { dirname, join } from "node:path/posix";
import { test } from "node:test";

import { ChainReader } from "../src/chain.js";
import { bytesToHex, parseHex, parseJson, VerificationError } from "../src/encoding.js";
import { type Network, parseGenesis } from "../src/network.js";
import type { ApiNode, NodeSet } from "../src/nodes.js";
import { verifyProofFile } from "../src/proof/file.js";
import { OUTCOMES } from "../src/proof/outcome.js";
import { readVector } from "./vectors.js";

/** The balance repeats the structures of the other vectors, so only some of its bytes are changed. */
const BALANCE_STRIDE = 13;
const THRESHOLDS = { certificate: 48, summit: 32, "summit-bans": 47, "rules2/transfer": 41, "rules2/expiry": 41, "rules2/balance": 41 };

/** Yields copies of a JSON value with one change each: a bit, a length, a number or the outcome. */
function* generateMutations(value: unknown, stride: number): Generator<unknown> {
  if (typeof value === "number") {
    yield* [value - 1, value + 1, value + 0.5, String(value), null];
  } else if (typeof value === "string" && OUTCOMES.some((outcome) => outcome === value)) {
    yield* OUTCOMES.filter((outcome) => outcome !== value);
  } else if (typeof value === "string" && !/^([0-9a-f]{2}){32,}$/.test(value)) {
    yield* [`${value}1`, `0${value}`, null];
  } else if (typeof value === "string") {
    yield* [value.slice(0, -2), `${value}00`, null];
    const bytes = parseHex("value", value);
    for (let index = 0; index < bytes.length; index += stride) yield bytesToHex(bytes.with(index, bytes[index]! ^ (1 << (index % 8))));
  } else if (Array.isArray(value)) {
    yield [...(value as unknown[]), "00".repeat(32)];
    for (const [index, element] of value.entries()) {
      yield value.toSpliced(index, 1);
      for (const mutation of generateMutations(element, stride)) yield value.with(index, mutation);
    }
  } else {
    for (const [name, field] of Object.entries(value as object)) {
      for (const mutation of generateMutations(field, stride)) yield { ...(value as object), [name]: mutation };
    }
  }
}

function loadNetwork(name: string): Network {
  return parseGenesis(readVector(join(dirname(name), "genesis")));
}

function changeValidators(network: Network, change: (validators: Network["epochs"][0]["validators"]) => Network["epochs"][0]["validators"]): Network {
  return { ...network, epochs: [{ ...network.epochs[0], validators: change(network.epochs[0].validators) }] };
}

for (const [name, threshold] of Object.entries(THRESHOLDS)) {
  test(`${name} is valid at ${threshold}% and not above`, async () => {
    assert.equal((await verifyProofFile(loadNetwork(name), readVector(name), threshold)).thresholdPercent, threshold);
    await assert.rejects(verifyProofFile(loadNetwork(name), readVector(name), threshold + 1), /expected at least/);
  });

  test(`no mutation of ${name} proves anything else`, async () => {
    const network = loadNetwork(name);
    const expected = await verifyProofFile(network, readVector(name), 1);
    const mutations = [...generateMutations(JSON.parse(readVector(name)), name.endsWith("balance") ? BALANCE_STRIDE : 1)];
    assert.ok(mutations.length > 100);
    for (const mutation of mutations) {
      const result = await verifyProofFile({ ...network, epochs: [network.epochs[0]] }, JSON.stringify(mutation), 1).catch((error: unknown) => error);
      // A later time of a cutoff can select the same block.
      if (!(result instanceof VerificationError)) assert.deepEqual([name, { ...(result as object), closingCutoffMs: 0 }], ["rules2/balance", { ...expected, closingCutoffMs: 0 }], JSON.stringify(mutation));
    }
  });
}

test("the signers must be a quorum", async () => {
  const network = changeValidators(loadNetwork("certificate"), (validators) => [...validators, ...validators]);
  await assert.rejects(verifyProofFile(network, readVector("certificate"), 1), /no quorum/);
});

test("what other parsers may read differently is refused", async () => {
  const [network, proof] = [loadNetwork("certificate"), JSON.parse(readVector("certificate")) as { transfer: object }];
  assert.deepEqual(parseJson("text", JSON.stringify([proof, { 'a":\\': ":" }])), [proof, { 'a":\\': ":" }]);
  assert.throws(() => parseJson("text", '{"transfer": {"amount": 9, "\\u0061mount": 1}}'), /twice/);
  for (const amount of ["5000.0000000000000001", "50000e-1", "5E3", "-0"]) assert.throws(() => parseJson("text", `{"amount": ${amount}}`), /plain decimal integer/);
  for (const change of [{ ID: "" }, { signature: "" }, { transfer: { ...proof.transfer, Amount: 9 } }, { transfer: { ...proof.transfer, reference: "x" } }]) {
    await assert.rejects(verifyProofFile(network, JSON.stringify({ ...proof, ...change })), /unknown field/);
  }
});

test("a certificate with a signature that is valid only under ZIP-215 is accepted", async () => {
  // The key has order 2 and R has order 4, so only the cofactored equation holds. The certificate ends with the signature of validator 9.
  const proof = JSON.parse(readVector("certificate")) as { certificate: string };
  const contents = JSON.stringify({ ...proof, certificate: proof.certificate.slice(0, -128) + "00".repeat(64) });
  await assert.rejects(verifyProofFile(loadNetwork("certificate"), contents), /signature of validator 9 is invalid/);
  const network = changeValidators(loadNetwork("certificate"), (validators) => validators.with(9, { ...validators[9]!, key: parseHex("key", `ec${"ff".repeat(30)}7f`) }));
  assert.equal((await verifyProofFile(network, contents)).thresholdPercent, 48);
});

test("an expired client asks its nodes again for the epochs that it got without trust", async () => {
  const network = loadNetwork("certificate");
  network.epochs.push(network.epochs[0]);
  const requests: unknown[] = [];
  const listTransitions = (request: unknown) => Promise.reject(new Error(`request ${requests.push(request)} fails`));
  const node = { service: { listTransitions } } as unknown as ApiNode;
  const reader = new ChainReader(network, { nodes: [node], queryNodes: (call: (target: ApiNode) => Promise<void>) => call(node) } as unknown as NodeSet);
  await assert.rejects(reader.verifyChain(node, { commits: [], certificate: new Uint8Array(), summitProof: new Uint8Array() }, 33), /request 1 fails/);
  assert.deepEqual(requests, [{ firstEpoch: 1 }]);
});
