// The proof files of `bulrush proof`, `bulrush account --out` and `bulrush statement --out`.
import { SIGNATURE_BYTES } from "../ed25519.js";
import { bytesToHex, equalBytes, parseHash, parseHex, parseInteger, parseJson, parseList, parseObject, requireCondition } from "../encoding.js";
import { type Network, parseThreshold } from "../network.js";
import { computeTransferId, formatTransfer, parseTransfer } from "../transfer.js";
import { deriveFileNetwork } from "./anchor.js";
import { type CommitChain, verifyCommitChain } from "./epochs.js";
import { type ExpiredResult, type FinalResult, type Inclusion, verifyAbsence, verifyInclusion } from "./outcome.js";
import { type Statement, StatementVerifier } from "./statement.js";

const Version = { certificate: 1, summit: 2, expiry: 3, balance: 4 } as const;
const MAX_FILE_BYTES = 256 * 2 ** 20;
const HEADER_FIELDS = ["version", "chain_id", "epoch_summary", "transitions"] as const;
const CHAIN_FIELDS = ["commits", "certificate", "summit_proof"] as const;
const FINAL_FIELDS = [...HEADER_FIELDS, ...CHAIN_FIELDS, "id", "transfer", "outcome", "height", "index", "path"] as const;
const EXPIRY_FIELDS = [...HEADER_FIELDS, ...CHAIN_FIELDS, "id", "transfer", "signature", "expiry_proof"] as const;
const BALANCE_FIELDS = [...HEADER_FIELDS, "address", "opening", "closing", "entries", "earlier_state", "state", "commit_chains"] as const;

function parseCommitChain({ commits, certificate = "", summit_proof = "" }: Partial<Record<(typeof CHAIN_FIELDS)[number], unknown>>): CommitChain {
  return {
    commits: parseList("commits", commits).map((commit) => parseHex("commit", commit)),
    certificate: parseHex("certificate", certificate), summitProof: parseHex("summit_proof", summit_proof),
  };
}

/**
 * Checks a proof file offline, and throws a VerificationError unless it is valid at thresholdPercent, which is 33 by default.
 * anchor is a trusted EPOCH:HASH:UNIX_SECONDS[:SUMMARY_HASH], as for `bulrush verify --anchor`. A file that starts at an anchor needs all four fields.
 * Before you accept a result as a payment, require the outcome "applied", the expected recipient and amount, and an id that you have not counted.
 */
export async function verifyProofFile(trusted: Network, contents: string, thresholdPercent?: number, anchor?: string): Promise<FinalResult | ExpiredResult | Statement> {
  const threshold = parseThreshold(thresholdPercent);
  requireCondition(contents.length <= MAX_FILE_BYTES, `the proof file exceeds ${MAX_FILE_BYTES} bytes`);
  const file = parseObject("the proof file", parseJson("the proof file", contents), [...FINAL_FIELDS, ...EXPIRY_FIELDS, ...BALANCE_FIELDS]);
  requireCondition(equalBytes(parseHash("chain_id", file.chain_id), trusted.chainId), "the chain_id of the proof file is not that of the genesis");
  const transitions = parseList("transitions", file.transitions ?? []).map((transition) => parseHex("transition", transition));
  const network = await deriveFileNetwork(trusted, anchor, parseHex("epoch_summary", file.epoch_summary ?? ""), transitions);
  if (file.version === Version.balance) {
    const chains = parseList("commit_chains", file.commit_chains).map((fields) => parseCommitChain(parseObject("a commit chain", fields, CHAIN_FIELDS)));
    const commits = await Promise.all(chains.map((chain) => verifyCommitChain(network, chain, threshold)));
    return new StatementVerifier(network, parseHash("address", file.address), commits.flat()).verifyFields(parseObject("the proof file", file, BALANCE_FIELDS));
  }
  const [chain, transfer] = [parseCommitChain(file), parseTransfer(file.transfer)];
  const expectedVersion = chain.summitProof.length > 0 ? Version.summit : Version.certificate;
  requireCondition(file.version === expectedVersion || file.version === Version.expiry, `the version of the proof file is neither ${expectedVersion}, 3 nor 4`);
  requireCondition(equalBytes(computeTransferId(network.chainId, transfer), parseHash("id", file.id)), "the transfer does not hash to the id");
  const [commit] = await verifyCommitChain(network, chain, threshold);
  if (file.version === Version.expiry) {
    const { signature, expiry_proof } = parseObject("the proof file", file, EXPIRY_FIELDS);
    return verifyAbsence(network, commit, { ...transfer, signature: parseHex("signature", signature, SIGNATURE_BYTES) }, parseHex("expiry_proof", expiry_proof));
  }
  const { outcome, height, index, path } = parseObject("the proof file", file, FINAL_FIELDS);
  requireCondition(height === commit.height, `the first commit has the height ${commit.height}`);
  return verifyInclusion(network, commit, { transfer, outcome, index: parseInteger("index", index), path: parseList("path", path).map((hash) => parseHash("path", hash)) });
}

/** Returns the proof file of a verified result. chain ends with a certificate. */
export function encodeProofFile(network: Network, { id, outcome, height, index }: FinalResult, { transfer, path }: Inclusion, chain: CommitChain): string {
  const transitions = network.epochs.slice(1).map((epoch) => bytesToHex(epoch.transition));
  return JSON.stringify({
    version: Version.certificate, chain_id: bytesToHex(network.chainId), transitions: transitions.length > 0 ? transitions : undefined,
    id, transfer: formatTransfer(transfer), outcome, height, index, path: path.map(bytesToHex),
    commits: chain.commits.map(bytesToHex), certificate: bytesToHex(chain.certificate),
  }, undefined, 2);
}
