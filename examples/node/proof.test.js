import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path/posix";
import { test } from "node:test";
import { URL } from "node:url";

import { parseJson, VerificationError } from "./encoding.js";
import { OUTCOMES, parseGenesis, verifyProof } from "./proof.js";

/** @param {string} name */
function readVector(name) {
  return JSON.parse(readFileSync(new URL(`../../internal/payments/proof/testdata/${name}.json`, import.meta.url), "utf8"));
}

/**
 * Yields copies of a JSON value with one change each: a bit of each byte, a length, a number or the outcome.
 * @param {unknown} value
 * @returns {Generator<unknown>}
 */
function* generateMutations(value) {
  if (typeof value === "number") {
    yield* [value - 1, value + 1, value + 0.5, String(value), null];
  } else if (typeof value === "string" && OUTCOMES.includes(value)) {
    yield* OUTCOMES.filter((outcome) => outcome !== value);
  } else if (typeof value === "string" && !/^([0-9a-f]{2}){32,}$/.test(value)) {
    yield* [`${value}1`, `0${value}`, null];
  } else if (typeof value === "string") {
    yield* [value.slice(0, -2), `${value}00`, null];
    for (let index = 0; index < value.length / 2; index++) {
      const bytes = Buffer.from(value, "hex");
      bytes.writeUInt8(bytes.readUInt8(index) ^ (1 << (index % 8)), index);
      yield bytes.toString("hex");
    }
  } else if (Array.isArray(value)) {
    yield [...value, "00".repeat(32)];
    for (const [index, element] of value.entries()) {
      const [before, after] = [value.slice(0, index), value.slice(index + 1)];
      yield [...before, ...after];
      for (const mutation of generateMutations(element)) yield [...before, mutation, ...after];
    }
  } else {
    const fields = /** @type {Record<string, unknown>} */ (value);
    for (const [name, field] of Object.entries(fields)) {
      for (const mutation of generateMutations(field)) yield { ...fields, [name]: mutation };
    }
  }
}

const network = parseGenesis(readVector("genesis"));

test("the genesis has the documented chain id", () => {
  assert.equal(network.chainId.toString("hex"), "ef55166e926ec55d3c7b7a6d42b9d77496b1a893f332e9a12606573d6db96689");
  const extended = readVector("genesis");
  extended.parameters.fee = 1;
  assert.throws(() => parseGenesis(extended), /unknown parameter fee/);
});

for (const [name, expectedThreshold] of Object.entries({ certificate: 48, summit: 32, "summit-bans": 47, "rules2/transfer": 41, "rules2/expiry": 41 })) {
  const network = parseGenesis(readVector(join(dirname(name), "genesis")));

  test(`${name} is valid`, () => {
    assert.equal(verifyProof(network, readVector(name)), expectedThreshold);
    const verifyWithoutTransfer = () => verifyProof(network, { ...readVector(name), transfer: undefined });
    if (name.endsWith("expiry")) assert.throws(verifyWithoutTransfer, /transfer.expires_at/);
    else assert.equal(verifyWithoutTransfer(), expectedThreshold);
  });

  test(`${name} needs a quorum`, () => {
    assert.throws(() => verifyProof({ ...network, totalWeight: 2n * network.totalWeight }, readVector(name)), /no quorum/);
  });

  test(`every mutation of ${name} is invalid`, (context) => {
    const mutations = [...generateMutations(readVector(name))];
    assert.ok(mutations.length > 1000);
    for (const mutation of mutations) {
      assert.throws(() => verifyProof(network, /** @type {object} */ (mutation)), VerificationError, JSON.stringify(mutation));
    }
    context.diagnostic(`${mutations.length} mutations`);
  });
}

test("ambiguous fields are refused", () => {
  const proof = readVector("certificate");
  assert.deepEqual(parseJson(JSON.stringify([proof, { 'a":\\': ":" }])), [proof, { 'a":\\': ":" }]);
  assert.throws(() => parseJson('{"transfer": {"amount": 9, "\\u0061mount": 1}}'), /occurs twice/);
  assert.throws(() => verifyProof(network, { ...proof, ID: "" }), /unknown field "ID"/);
  assert.throws(() => verifyProof(network, { ...proof, transfer: { ...proof.transfer, Amount: 9 } }), /unknown field "Amount"/);
});

test("values that bulrush verify refuses are refused", () => {
  for (const amount of ["5000.0000000000000001", "50000e-1", "5E3", "-0"]) {
    assert.throws(() => parseJson(`{"amount": ${amount}}`), /plain decimal integer/);
  }
  for (const transfer of [0, false, ""]) {
    assert.throws(() => verifyProof(network, { ...readVector("certificate"), transfer }), /not an object/);
  }
});

test("a certificate with a signature that is valid only under ZIP-215 is accepted", () => {
  // The key has order 2 and R has order 4, so only the cofactored equation holds. The certificate ends with its last signature.
  const key = Buffer.from(`ec${"ff".repeat(30)}7f`, "hex");
  const proof = readVector("certificate");
  proof.certificate = proof.certificate.slice(0, -128) + "00".repeat(64);
  const lastCreator = 9;
  assert.throws(() => verifyProof(network, proof), new RegExp(`signature of validator ${lastCreator} is invalid`));
  const validators = network.validators.map((validator, index) => (index === lastCreator ? { ...validator, key } : validator));
  assert.equal(verifyProof({ ...network, validators }, proof), 48);
});
