import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import process from "node:process";
import { test } from "node:test";
import { fileURLToPath, URL } from "node:url";

import { parseGenesis } from "./proof.js";

const SCRIPT_PATH = fileURLToPath(new URL("verify.js", import.meta.url));
const VECTOR_DIRECTORY = fileURLToPath(new URL("../../internal/payments/proof/testdata", import.meta.url));
const PROOF_TEXT = readFileSync(join(VECTOR_DIRECTORY, "certificate.json"), "utf8");
const GENESIS = JSON.parse(readFileSync(join(VECTOR_DIRECTORY, "genesis.json"), "utf8"));

/**
 * @param {string} proofText
 * @param {string} threshold
 * @param {object} genesis
 */
function runVerifier(proofText, threshold = "33", genesis = GENESIS) {
  const directory = mkdtempSync(join(tmpdir(), "verify-"));
  try {
    const [genesisPath, proofPath] = [join(directory, "genesis.json"), join(directory, "proof.json")];
    writeFileSync(genesisPath, JSON.stringify(genesis));
    writeFileSync(proofPath, proofText);
    return spawnSync(process.execPath, [SCRIPT_PATH, genesisPath, proofPath, threshold], { encoding: "utf8" });
  } finally {
    rmSync(directory, { recursive: true });
  }
}

test("the exit status is 0 only at the threshold", () => {
  assert.deepEqual([runVerifier(PROOF_TEXT, "48").status, runVerifier(PROOF_TEXT, "49").status], [0, 1]);
});

test("a file that other parsers read differently is refused", () => {
  for (const [replacement, message] of Object.entries({ '"amount": 9, $&': /occurs twice/, "$&.0000000000000001": /plain decimal integer/ })) {
    const { status, stderr } = runVerifier(PROOF_TEXT.replace(/"amount": *\d+/, replacement));
    assert.equal(status, 1);
    assert.match(stderr, message);
  }
});

test("the exit status is 0 only for applied", () => {
  /** @param {string} hex */
  const computeHash = (hex) => createHash("sha256").update(Buffer.from(hex, "hex")).digest("hex");
  /** @param {number} byteCount */
  const formatZeros = (byteCount) => "00".repeat(byteCount);
  // Under ZIP-215, 64 zero bytes are a signature of any message for this key of order 2.
  const genesis = { ...GENESIS, validators: [{ name: "v0", key: `ec${"ff".repeat(30)}7f`, weight: 1 }] };
  const id = formatZeros(32);
  for (const [index, outcome] of ["applied", "insufficient_funds"].entries()) {
    const outcomeRoot = computeHash(`8200000001${computeHash(`80${id}0${index + 1}`)}`);
    const commit = `${formatZeros(7)}01${formatZeros(64)}${outcomeRoot}00000001${formatZeros(40)}`;
    const body = `${formatZeros(44)}0100${formatZeros(96)}${computeHash(`08${commit}`)}`;
    const proof = {
      version: 1, chain_id: parseGenesis(genesis).chainId.toString("hex"), id, outcome, height: 1, index: 0, path: [], commits: [],
      certificate: `${commit}0100${body}${formatZeros(99)}`,
    };
    const { status, stdout } = runVerifier(JSON.stringify(proof), "33", genesis);
    assert.deepEqual([status, JSON.parse(stdout).outcome], [index, outcome]);
  }
});
