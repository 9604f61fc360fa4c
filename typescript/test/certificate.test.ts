import assert from "node:assert/strict";
import { test } from "node:test";

import { concatBytes, decodeBytes } from "../src/encoding.js";
import { readCertificate } from "../src/proof/certificate.js";
import { createNetwork, retired } from "./services.js";

test("a hostile signer's era number does not change the era of a certificate", async () => {
  const { chainId, epochs: [{ validators: [validator] }] } = createNetwork();
  const fields = { height: 1, timeMs: 1, era: 7 };
  const commit = retired.encodeCommit(fields);
  // A header count and a body index follow the commit. The body ends before the creator, the sequence, a hash and the signature.
  const header = (await retired.certifyCommit(fields)).certificate.slice(commit.length + 2);
  const [hostile, honest] = [header.slice().fill(0xff, 0, 8), header.slice()];
  honest[header.length - (1 + 1 + 32 + 64)] = 1;
  const encoded = concatBytes(commit, Uint8Array.of(2, 0), hostile, Uint8Array.of(1), honest);
  const certificate = decodeBytes("certificate", encoded, (reader) => readCertificate(chainId, reader));
  assert.equal(certificate.getEra([{ ...validator!, weight: 1 }, { ...validator!, weight: 3 }]), 7);
});
