// Reproduces the results of the Go client.
import assert from "node:assert/strict";
import { test } from "node:test";

import { formatAddress, parseAddress } from "../src/address.js";
import { createSigner, isValidSignature, parseKeyFile } from "../src/ed25519.js";
import { bytesToHex, decodeBytes, encodeVarint, parseHex, utf8ToBytes, VerificationError } from "../src/encoding.js";
import { parseGenesis } from "../src/network.js";
import { decodeRecord, encodeRecord, parsePayment } from "../src/payment.js";
import { verifyAccountProof } from "../src/proof/account.js";
import { readCommit } from "../src/proof/certificate.js";
import { verifyProofFile } from "../src/proof/file.js";
import { computeTransferId, encodeTransfer, parseSignedTransfer, signTransfer } from "../src/transfer.js";
import { readVector } from "./vectors.js";

const vectors = JSON.parse(readVector("shared")) as {
  genesis: { parameters: object };
  chain_id: string;
  seed: string;
  addresses: { text: string; public_key?: string }[];
  payments: { record: string; id: string; binary: string }[];
  accounts: { commit: string; public_key: string; proof: string; exists: boolean; balance: number; entry_count: number; height: number }[];
};
const network = parseGenesis(JSON.stringify(vectors.genesis));
const signer = await createSigner(parseHex("seed", vectors.seed));
const address = vectors.addresses[0]!.text;

test("the chain id covers every field of the genesis", () => {
  assert.equal(bytesToHex(network.chainId), vectors.chain_id);
  assert.deepEqual(parseGenesis(`\ufeff${JSON.stringify(vectors.genesis)}\r\n`).chainId, network.chainId);
  assert.throws(() => parseGenesis(JSON.stringify({ ...vectors.genesis, parameters: { ...vectors.genesis.parameters, fee: 1 } })), /unknown field "fee"/);
});

test("the same addresses are accepted", () => {
  for (const { text, public_key } of vectors.addresses) {
    if (public_key) assert.equal(bytesToHex(parseAddress(network, text)), public_key);
    else assert.throws(() => parseAddress(network, text), VerificationError, text);
  }
  assert.equal(formatAddress(network, parseAddress(network, address)), address);
});

test("every changed character of an address is refused", () => {
  for (let index = 0; index < address.length; index++) {
    for (const character of "abcdefghijklmnopqrstuvwxyz0123456789".replace(address[index]!, "")) {
      assert.throws(() => parseAddress(network, address.slice(0, index) + character + address.slice(index + 1)), VerificationError);
    }
  }
});

test("transfers have the same ids, signatures and records", async () => {
  for (const { record, id, binary } of vectors.payments) {
    const transfer = parseSignedTransfer((JSON.parse(record) as { transfer: unknown }).transfer);
    const signed = await signTransfer(network.chainId, transfer, signer);
    assert.equal(bytesToHex(computeTransferId(network.chainId, signed)), id);
    assert.equal(bytesToHex(encodeTransfer(signed)), binary);
    assert.deepEqual(JSON.parse(encodeRecord(network, await decodeRecord(network, record, signed))), JSON.parse(record));
    await assert.rejects(decodeRecord(network, record, { ...signed, amount: signed.amount - 1 }), /another payment/);
    await assert.rejects(decodeRecord(network, record.replace("1800000000", "1800000001"), signed), /has not signed/);
    await assert.rejects(decodeRecord({ ...network, chainId: signed.sender }, record, signed), /another chain/);
  }
});

test("an invalid payment or key file is refused", async () => {
  for (const change of [
    { amount: 0 }, { amount: 1.5 }, { amount: -1 }, { amount: 2 ** 53 }, { reference: "é".repeat(17) }, { reference: "\ud800" }, { expiresInSeconds: 91 },
    { recipient: vectors.addresses[0]!.public_key! }, { recipient: formatAddress(network, new Uint8Array(32)) },
  ]) {
    assert.throws(() => parsePayment(network, signer.publicKey, { recipient: address, amount: 1, ...change }), VerificationError, JSON.stringify(change));
  }
  await assert.rejects(parseKeyFile(`{"seed": "${vectors.seed}"x}`), (error) => !String(error).includes(vectors.seed.slice(-8)));
  await assert.rejects(parseKeyFile(JSON.stringify({ seed: vectors.seed, public_key: vectors.chain_id })), /damaged/);
});

test("account proofs show the same states, and no changed one shows another", () => {
  for (const { commit, public_key, proof, ...expected } of vectors.accounts) {
    const [decoded, bytes] = [decodeBytes("commit", parseHex("commit", commit), readCommit), parseHex("proof", proof)];
    const verifyBytes = (changed: Uint8Array) => verifyAccountProof(decoded, parseHex("key", public_key), changed);
    const { exists, balance, entryCount, height } = verifyBytes(bytes);
    assert.deepEqual({ exists, balance, entry_count: entryCount, height }, expected);
    for (let index = 1; index < bytes.length; index += 23) assert.throws(() => verifyBytes(bytes.with(index, bytes[index]! ^ 1)), VerificationError);
    assert.throws(() => verifyAccountProof(decoded, parseHex("key", vectors.accounts[public_key === vectors.accounts[0]!.public_key ? 1 : 0]!.public_key), bytes), VerificationError);
  }
});

test("the same proof files are accepted and refused", async () => {
  const { genesis, files } = JSON.parse(readVector("rules")) as { genesis: object; files: { name: string; is_valid: boolean; file: object }[] };
  const verdicts = await Promise.all(files.map(({ name, file }) => verifyProofFile(parseGenesis(JSON.stringify(genesis)), JSON.stringify(file)).then(
    () => [name, true], (error: unknown) => [name, error instanceof VerificationError ? false : error])));
  assert.deepEqual(verdicts, files.map(({ name, is_valid }) => [name, is_valid]));
});

test("a weight of a summary may exceed 32 bits", () => {
  assert.equal(bytesToHex(encodeVarint(2 ** 48 - 1)), "ffffffffffff3f");
});

test("the same anchors verify the same files", async () => {
  const { genesis, anchors, files } = JSON.parse(readVector("anchors")) as {
    genesis: object; anchors: Record<string, string>; files: { name: string; threshold_percent: number; valid_anchors: string[]; file: object }[];
  };
  const trusted = parseGenesis(JSON.stringify(genesis));
  for (const { name, threshold_percent, valid_anchors, file } of files) {
    const verdicts = await Promise.all(Object.entries(anchors).map(([anchorName, anchor]) => verifyProofFile(trusted, JSON.stringify(file), threshold_percent, anchor).then(
      () => [anchorName], (error: unknown) => (error instanceof VerificationError ? [] : [String(error)]))));
    assert.deepEqual([name, verdicts.flat().sort()], [name, valid_anchors.toSorted()]);
  }
  assert.equal(trusted.epochs.length, 1);

  const receipt = files.find(({ name }) => name === "anchored receipt")!.file as { epoch_summary: string };
  const verifyReceipt = (summary: Uint8Array, anchor = anchors.second) => verifyProofFile(trusted, JSON.stringify({ ...receipt, epoch_summary: bytesToHex(summary) }), undefined, anchor);
  const summary = parseHex("summary", receipt.epoch_summary);
  assert.equal(((await verifyReceipt(summary)) as { fee: number }).fee, 12);
  for (const [index, byte] of summary.entries()) await assert.rejects(verifyReceipt(summary.with(index, byte ^ 1)), VerificationError);
  for (const anchor of ["3", `-${anchors.second}`, `${anchors.second}:0`, `0:${"00".repeat(32)}:1`]) await assert.rejects(verifyReceipt(summary, anchor), /expected EPOCH:HASH/);
});

test("a signature that is valid only under ZIP-215 is accepted, and no change of it", async () => {
  const key = parseHex("key", "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081");
  // R has a component of order 8, so only the cofactored equation holds.
  const signature = parseHex("signature", "3f35ac6094a0dfbf1ef9fd20480584369d9da48e347dce84bd22e3307717b0e1b785d5944b6a7711faecff2cf55d42af4e1c1511270c277b3646d28013e6d20e");
  assert.ok(await isValidSignature(key, utf8ToBytes("unit"), signature));
  assert.ok(!(await isValidSignature(key, utf8ToBytes("Unit"), signature)));
  for (const [index, byte] of signature.entries()) {
    assert.ok(!(await isValidSignature(key, utf8ToBytes("unit"), signature.with(index, byte ^ (1 << (index % 8))))));
  }
});
