// Verifies a proof file against a trusted genesis, offline.
// Usage: node verify.js GENESIS_FILE PROOF_FILE [THRESHOLD_PERCENT]
//
// The exit status is 0 only if the transfer moved funds and is final at the threshold, 33 by default.
import console from "node:console";
import { readFileSync } from "node:fs";
import process from "node:process";

import { parseJson, requireCondition } from "./encoding.js";
import { parseGenesis, verifyProof } from "./proof.js";

/**
 * @param {string} path
 * @returns {unknown}
 */
function readJsonFile(path) {
  try {
    return parseJson(readFileSync(path, "utf8").trimStart());
  } catch (error) {
    throw new Error(`${path}: ${error}`, { cause: error });
  }
}

/** @param {string[]} parameters */
function runVerification(parameters) {
  const [genesisPath, proofPath, minThreshold = "33"] = parameters;
  requireCondition(genesisPath && proofPath && parameters.length <= 3 && /^\d+$/.test(minThreshold),
    "usage: node verify.js GENESIS_FILE PROOF_FILE [THRESHOLD_PERCENT]");
  const network = parseGenesis(/** @type {import("./proof.js").Genesis} */ (readJsonFile(genesisPath)));
  const proof = /** @type {import("./proof.js").ProofFile} */ (readJsonFile(proofPath));
  const threshold = verifyProof(network, proof);
  requireCondition(threshold >= Number(minThreshold), `the threshold is ${threshold}%, expected at least ${minThreshold}%`);
  const { id, outcome, height, index } = proof;
  const { sender, recipient, amount, nonce } = proof.transfer || {};
  console.log(JSON.stringify({ id, outcome, height, index, sender, recipient, amount, nonce, threshold_percent: threshold }));
  requireCondition(outcome === "applied", `the outcome is ${outcome}, so no funds moved`);
}

try {
  runVerification(process.argv.slice(2));
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
