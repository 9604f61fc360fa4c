// Verifies a proof file against a trusted genesis, offline.
// Usage: node verify.js GENESIS_FILE PROOF_FILE [THRESHOLD_PERCENT]
//
// The exit status is 0 only if the transfer moved funds and is final at the threshold, 33 by default. A valid proof
// of another outcome or of an expiry is printed too.
import console from "node:console";
import process from "node:process";

import { readJsonFile, requireCondition } from "./encoding.js";
import { EXPIRY_FILE_VERSION, parseGenesis, verifyProof } from "./proof.js";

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
  const status = proof.version === EXPIRY_FILE_VERSION ? "expired" : "final";
  console.log(JSON.stringify({ status, id, outcome, height, index, ...proof.transfer, threshold_percent: threshold }));
  requireCondition(outcome === "applied", `the result is ${outcome ?? status}, so no funds moved`);
}

try {
  runVerification(process.argv.slice(2));
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
