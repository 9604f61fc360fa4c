// Verifies proof files by "Proof format" in docs/api.md.
import { Buffer } from "node:buffer";

import { isValidSignature } from "./ed25519.js";
import {
  computeHash, encodeString, encodeUnsigned, encodeVarint, parseHash, parseHex, parseInteger, Reader, requireCondition,
} from "./encoding.js";

/**
 * @typedef {{format_version: number, chain_name: string, parameters: Record<string, unknown>,
 *   accounts: Record<string, unknown>, validators: {name: string, key: string, weight: number}[],
 *   salt?: unknown, predecessor_commit?: Record<string, unknown>, predecessor_seal_root?: unknown}} Genesis
 * @typedef {{version?: unknown, chain_id?: unknown, id?: unknown, transfer?: Record<string, unknown>,
 *   outcome?: unknown, height?: unknown, index?: unknown, path?: unknown, commits?: unknown,
 *   certificate?: unknown, summit_proof?: unknown, signature?: unknown, expiry_proof?: unknown}} ProofFile
 * @typedef {{key: Buffer, weight: bigint}} Validator
 * @typedef {{chainId: Buffer, validators: Validator[], totalWeight: bigint, fee: number, windowSeconds: number}} Network
 * @typedef {{height: bigint, blockId: Buffer, previousHash: Buffer, outcomeRoot: Buffer, outcomeCount: bigint,
 *   timeMs: bigint, sealRoot?: Buffer, hash: Buffer}} Commit
 * @typedef {{era: bigint, eraId: Buffer, phase: bigint, panoramaHash: Buffer, finalized: Buffer, commitHash: Buffer,
 *   hash: Buffer}} Body
 * @typedef {{body: Body, creator: number, validator: Validator, signature: Buffer, unitId: Buffer}} Header
 * @typedef {{blockId: Buffer, commitHash: Buffer, levelCount: bigint, quorum: bigint, members: Buffer}} Claim
 * @typedef {{commit: Commit, thresholdPercent: bigint}} SignedCommit
 */

export const OUTCOMES = ["applied", "insufficient_funds", "below_minimum_balance", "account_limit_reached"];
const DOMAINS = {
  chainId: 0x01, eraId: 0x02, body: 0x03, unitId: 0x04, unitSignature: 0x05, block: 0x07, commit: 0x08,
  nonceTransferId: 0x0d, transferSignature: 0x0e, confirmation: 0x11, transferId: 0x12,
  leaf: 0x80, innerNode: 0x81, root: 0x82, segment: 0x83,
};
const PARAMETER_BYTE_COUNTS = { era_rounds: 4, window: 4, max_payload_bytes: 4, minimum_balance: 8, snapshot_interval: 8 };
// Each is hashed with its index, unless it is 0, false or absent.
const OPTIONAL_PARAMETERS = ["rules_version", "lock_minimum_balance", "transfer_fee", "expiry_window_seconds", "replay_capacity"];
const KNOWN_PARAMETERS = [...Object.keys(PARAMETER_BYTE_COUNTS), ...OPTIONAL_PARAMETERS];
const GENESIS_TAGS = { salt: 0x40, predecessorCommit: 0x41, predecessorSealRoot: 0x42 };
const DEFAULT_WINDOW_SECONDS = 60;
export const EXPIRY_FILE_VERSION = 3;
const COMMON_FIELDS = ["version", "chain_id", "id", "transfer", "commits", "certificate", "summit_proof"];
const OUTCOME_FIELDS = ["outcome", "height", "index", "path"];
const PAYMENT_FIELDS = ["sender", "recipient", "amount"];
const MAX_REFERENCE_BYTES = 32;
const EXTENDED_COMMIT_FLAG = 1n << 31n;
const KEY_BYTES = 40;
const MAX_SEGMENT_KEY_COUNT = 16n;
const MAX_LEASE_REQUEST_COUNT = 64n;
const MAX_RULES_VERSION = 2n;
const PHASES = { proposal: 0n, confirmation: 1n, witness: 2n };
const MAX_SEQUENCE = 2n ** 24n;
const MAX_ATTESTATION_BYTES = 1536n;
const MAX_COMPLAINT_COUNT = 32n;
const MAX_EVIDENCE_COUNT = 4n;
const MAX_LEVEL_COUNT = 7n;

/**
 * @param {Genesis} genesis the content of a trusted genesis.json
 * @returns {Network}
 */
export function parseGenesis(genesis) {
  const { parameters, accounts } = genesis;
  requireCondition(genesis.format_version === 1, `format_version is ${genesis.format_version}, expected 1`);
  for (const name of Object.keys(parameters)) {
    requireCondition(KNOWN_PARAMETERS.includes(name), `the genesis has the unknown parameter ${name}`);
  }
  const validators = genesis.validators.map(({ name, key, weight }) => (
    { name, key: parseHash("key", key), weight: parseInteger("weight", weight) }));
  const optionalValues = OPTIONAL_PARAMETERS.map((name) => (
    parseInteger(name, name === "lock_minimum_balance" ? Number(parameters[name] === true) : parameters[name] ?? 0)));
  const { salt, predecessor_commit: predecessor, predecessor_seal_root: sealRoot } = genesis;
  const chainId = computeHash(
    DOMAINS.chainId, encodeUnsigned(4, 1n), encodeString(genesis.chain_name),
    ...Object.entries(PARAMETER_BYTE_COUNTS).map(([name, size]) => encodeUnsigned(size, parseInteger(name, parameters[name]))),
    ...["count", "supply"].map((name) => encodeUnsigned(8, parseInteger(name, accounts[name]))),
    parseHash("sha256", accounts.sha256), encodeVarint(validators.length),
    ...validators.flatMap(({ name, key, weight }) => [encodeString(name), key, encodeUnsigned(8, weight)]),
    ...optionalValues.flatMap((value, index) => encodeOptionalField(index, encodeUnsigned(8, value))),
    ...(salt === undefined ? [] : encodeOptionalField(GENESIS_TAGS.salt, parseHash("salt", salt))),
    ...(predecessor === undefined ? [] : encodeOptionalField(
      GENESIS_TAGS.predecessorCommit, encodeUnsigned(8, parseInteger("height", predecessor.height)), parseHash("hash", predecessor.hash))),
    ...(sealRoot === undefined ? [] : encodeOptionalField(GENESIS_TAGS.predecessorSealRoot, parseHash("predecessor_seal_root", sealRoot))),
  );
  return {
    chainId, validators, totalWeight: sumWeight(validators),
    fee: Number(parameters.transfer_fee ?? 0), windowSeconds: Number(parameters.expiry_window_seconds || DEFAULT_WINDOW_SECONDS),
  };
}

/**
 * @param {number} tag
 * @param {...Buffer} parts
 * @returns {Buffer[]} nothing if every byte of parts is 0
 */
function encodeOptionalField(tag, ...parts) {
  return Buffer.concat(parts).some((byte) => byte !== 0) ? [Buffer.of(tag), ...parts] : [];
}

/**
 * @param {Validator[]} validators
 * @returns {bigint}
 */
function sumWeight(validators) {
  return validators.reduce((sum, validator) => sum + validator.weight, 0n);
}

/**
 * @param {...bigint} values
 * @returns {bigint}
 */
function findMinimum(...values) {
  return values.reduce((minimum, value) => (value < minimum ? value : minimum));
}

/**
 * @param {Network} network
 * @param {bigint} weight
 */
function requireQuorum({ totalWeight }, weight) {
  requireCondition(3n * weight > 2n * totalWeight, `weight ${weight} of ${totalWeight} is no quorum`);
}

/**
 * @param {Reader} reader
 * @returns {Commit}
 */
function readCommit(reader) {
  const startOffset = reader.offset;
  const fields = {
    height: reader.readUnsigned(8), blockId: reader.readHash(), previousHash: reader.readHash(),
    outcomeRoot: reader.readHash(), outcomeCount: reader.readUnsigned(4),
    snapshotHeight: reader.readUnsigned(8), snapshotRoot: reader.readHash(),
  };
  /** @type {{timeMs: bigint, sealRoot?: Buffer}} */
  const extension = { timeMs: 0n };
  if (fields.outcomeCount >= EXTENDED_COMMIT_FLAG) {
    fields.outcomeCount -= EXTENDED_COMMIT_FLAG;
    extension.timeMs = reader.readUnsigned(8);
    reader.readBytes(32 + 32 + KEY_BYTES); // next_validators_hash, state_root, seal_end
    extension.sealRoot = reader.readHash();
  }
  return { ...fields, ...extension, hash: computeHash(DOMAINS.commit, reader.getBytesFrom(startOffset)) };
}

/**
 * @param {Network} network
 * @param {Reader} reader
 * @returns {Body}
 */
function readBody(network, reader) {
  const startOffset = reader.offset;
  const fields = {
    era: reader.readUnsigned(8), eraId: reader.readHash(), round: reader.readUnsigned(4),
    phase: reader.readUnsigned(1), hasBlock: reader.readBool(),
    panoramaHash: reader.readHash(), vote: reader.readHash(), finalized: reader.readHash(), commitHash: reader.readHash(),
  };
  requireCondition(fields.phase <= PHASES.witness, `phase is ${fields.phase}, expected 0 to 2`);
  requireCondition(!fields.hasBlock || fields.phase === PHASES.proposal, "a unit that is no proposal has a block");
  return { ...fields, hash: computeHash(DOMAINS.body, network.chainId, reader.getBytesFrom(startOffset)) };
}

/**
 * @param {Network} network
 * @param {Reader} reader
 * @param {Body} body by default, the one that precedes the fields
 * @returns {Header}
 */
function readHeader(network, reader, body = readBody(network, reader)) {
  const creator = reader.readUnsigned(2);
  const sequence = reader.readVarint();
  const previous = reader.readHash();
  const signature = reader.readBytes(64);
  const validator = network.validators[Number(creator)];
  requireCondition(validator, `creator ${creator} is no validator`);
  requireCondition(sequence <= MAX_SEQUENCE, `sequence is ${sequence}, expected at most ${MAX_SEQUENCE}`);
  const unitId = computeHash(DOMAINS.unitId, body.hash, encodeUnsigned(2, creator), encodeUnsigned(4, sequence), previous);
  return { body, creator: Number(creator), validator, signature, unitId };
}

/** @param {Header} header */
function verifySignature({ creator, validator, unitId, signature }) {
  const isValid = isValidSignature(validator.key, Buffer.of(DOMAINS.unitSignature, ...unitId), signature);
  requireCondition(isValid, `the signature of validator ${creator} is invalid`);
}

/**
 * Also checks that the creators ascend and that the signatures are valid.
 * @param {Network} network
 * @param {Reader} reader
 * @returns {Header[]}
 */
function readSignedHeaders(network, reader) {
  const bodies = /** @type {Body[]} */ ([]);
  const headers = /** @type {Header[]} */ ([]);
  const headerCount = reader.readVarint();
  while (headers.length < headerCount) {
    const bodyIndex = Number(reader.readVarint());
    if (bodyIndex === bodies.length) bodies.push(readBody(network, reader));
    const body = bodies[bodyIndex];
    requireCondition(body, `body_index is ${bodyIndex}, expected at most ${bodies.length}`);
    const header = readHeader(network, reader, body);
    requireCondition(header.creator > (headers.at(-1)?.creator ?? -1), "the creators do not ascend");
    verifySignature(header);
    headers.push(header);
  }
  return headers;
}

/**
 * @param {Network} network
 * @param {Reader} reader
 * @returns {SignedCommit}
 */
function verifyCertificate(network, reader) {
  const commit = readCommit(reader);
  const headers = readSignedHeaders(network, reader);
  for (const { creator, body } of headers) {
    requireCondition(headers[0]?.body.eraId.equals(body.eraId), "the headers belong to different eras");
    const namesCommit = body.finalized.equals(commit.blockId) && body.commitHash.equals(commit.hash);
    requireCondition(namesCommit, `validator ${creator} signed another commit`);
  }
  const weight = sumWeight(headers.map((header) => header.validator));
  requireQuorum(network, weight);
  return { commit, thresholdPercent: (100n * (3n * weight - network.totalWeight)) / (3n * network.totalWeight) };
}

/** @param {Reader} reader */
function skipTimeAndLeases(reader) {
  reader.readBytes(8);
  const requestCount = reader.readVarint();
  requireCondition(requestCount <= MAX_LEASE_REQUEST_COUNT, `request_count is ${requestCount}, expected at most 64`);
  for (let index = 0n; index < requestCount; index++) {
    reader.readBytes(2); // validator
    reader.readVarint(); // replaced_era
    reader.readBytes(32); // home_id, token
    reader.readVarint(); // max_rules_version
    reader.readBytes(64); // signature
  }
  reader.readHash(); // next_leases_hash
}

/**
 * Reads the previous era's last block and its commit hash.
 * @param {Network} network
 * @param {Reader} reader
 * @returns {{blockId: Buffer, commitHash: Buffer, banned: Validator[], bannedWeight: bigint}}
 */
function readBans(network, reader) {
  const startOffset = reader.offset;
  // era, era_id, height, parent, round, proposer, payload_hash, payload_size
  reader.readBytes(8 + 32 + 8 + 32 + 4 + 2 + 32 + 4);
  const evidenceCount = reader.readVarint();
  requireCondition(evidenceCount <= MAX_EVIDENCE_COUNT, `evidence_count is ${evidenceCount}, expected at most 4`);
  for (let index = 0n; index < 2n * evidenceCount; index++) readHeader(network, reader);
  const flags = reader.readVarint();
  requireCondition(flags % 2n === 1n, "the block with the bans ends no era");
  const rulesVersion = (flags >> 2n) + ((flags >> 1n) & 1n);
  requireCondition(rulesVersion <= MAX_RULES_VERSION, `the rules version is ${rulesVersion}, expected at most ${MAX_RULES_VERSION}`);
  const banned = [];
  for (const validator of network.validators) {
    if (reader.readBool()) banned.push(validator);
    reader.readBytes(2); // strikes, suspension
  }
  if (flags >> 2n >= 1n) {
    const complaintCount = reader.readVarint();
    requireCondition(complaintCount <= MAX_COMPLAINT_COUNT, `complaint_count is ${complaintCount}, expected at most 32`);
    reader.readBytes(Number(complaintCount));
  }
  if (flags >> 2n >= 2n) skipTimeAndLeases(reader);
  const blockId = computeHash(DOMAINS.block, reader.getBytesFrom(startOffset));
  return { blockId, commitHash: reader.readHash(), banned, bannedWeight: rulesVersion === 0n ? 0n : sumWeight(banned) };
}

/**
 * @param {Network} network
 * @param {Buffer} attestation
 * @returns {Claim[]}
 */
function parseClaims(network, attestation) {
  const reader = new Reader("attestation", attestation);
  const claims = [];
  while (!reader.isAtEnd()) {
    const claim = {
      blockId: reader.readHash(), commitHash: reader.readHash(), levelCount: reader.readUnsigned(1),
      quorum: reader.readUnsigned(8), members: reader.readBytes(Math.ceil(network.validators.length / 8)),
    };
    requireCondition(claim.levelCount >= 1n && claim.levelCount <= MAX_LEVEL_COUNT, `k is ${claim.levelCount}, expected 1 to 7`);
    claims.push(claim);
  }
  return claims;
}

/**
 * @param {Claim} claim
 * @param {Header[]} headers
 * @returns {bigint}
 */
function sumMemberWeight({ members }, headers) {
  const memberHeaders = headers.filter(({ creator }) => (members.readUInt8(creator >> 3) >> (creator % 8)) & 1);
  return sumWeight(memberHeaders.map((header) => header.validator));
}

/**
 * @param {Network} network
 * @param {Reader} reader
 * @returns {SignedCommit}
 */
function verifySummitProof(network, reader) {
  const commit = readCommit(reader);
  const bans = reader.readBool() ? readBans(network, reader) : undefined;
  const attestationLength = reader.readVarint();
  requireCondition(attestationLength <= MAX_ATTESTATION_BYTES, `the attestation has ${attestationLength} bytes`);
  const attestation = reader.readBytes(Number(attestationLength));
  const proposal = readHeader(network, reader);
  verifySignature(proposal);
  const confirmations = readSignedHeaders(network, reader);

  const claim = parseClaims(network, attestation).find(({ blockId }) => blockId.equals(commit.blockId));
  requireCondition(claim && claim.commitHash.equals(commit.hash), "the attestation does not claim the commit");
  const { era, eraId, phase } = proposal.body;
  if (bans) {
    const nextEraId = computeHash(DOMAINS.eraId, network.chainId, encodeUnsigned(8, era), bans.blockId, bans.commitHash);
    requireCondition(nextEraId.equals(eraId), "the bans belong to another era");
  }
  requireCondition(phase === PHASES.proposal, `the proposal has phase ${phase}`);
  const panoramaHash = computeHash(DOMAINS.confirmation, proposal.unitId, attestation);
  for (const { creator, body } of confirmations) {
    const confirms = body.phase === PHASES.confirmation && body.eraId.equals(eraId) && body.panoramaHash.equals(panoramaHash);
    requireCondition(confirms && creator !== proposal.creator, `validator ${creator} does not confirm the proposal`);
  }
  for (const { creator, validator } of [proposal, ...confirmations]) {
    requireCondition(!bans?.banned.includes(validator), `validator ${creator} is banned`);
  }

  const { totalWeight } = network;
  const bannedWeight = bans?.bannedWeight ?? 0n;
  const confirmingWeight = sumMemberWeight(claim, confirmations);
  const quorum = findMinimum(claim.quorum, confirmingWeight + sumMemberWeight(claim, [proposal]));
  requireQuorum(network, quorum);
  const overlap = 2n * quorum + bannedWeight - totalWeight;
  const thresholdPercent = findMinimum(
    (100n * (bannedWeight + overlap - (overlap >> claim.levelCount))) / totalWeight,
    (100n * (3n * (bannedWeight + quorum) - totalWeight)) / (3n * totalWeight),
    (100n * (bannedWeight + confirmingWeight)) / totalWeight,
  );
  requireCondition(thresholdPercent >= 1n, "the threshold is below 1%");
  return { commit, thresholdPercent };
}

/**
 * @param {Buffer} leaf
 * @param {bigint} index
 * @param {bigint} count
 * @param {Reader} path which the root must use up
 * @returns {Buffer}
 */
function computeRoot(leaf, index, count, path) {
  requireCondition(index < count, `index is ${index}, expected less than ${count}`);
  let node = leaf;
  for (let lastIndex = count - 1n; lastIndex > 0n; lastIndex /= 2n) {
    if (index % 2n === 1n) node = computeHash(DOMAINS.innerNode, path.readHash(), node);
    else if (index < lastIndex) node = computeHash(DOMAINS.innerNode, node, path.readHash());
    index /= 2n;
  }
  path.requireEnd();
  return computeHash(DOMAINS.root, encodeUnsigned(4, count), node);
}

/**
 * @param {ProofFile} proof
 * @param {Commit} commit
 */
function verifyOutcome(proof, commit) {
  requireCondition(parseInteger("height", proof.height) === commit.height, `the first commit has height ${commit.height}`);
  const outcomeNumber = OUTCOMES.findIndex((outcome) => outcome === proof.outcome) + 1;
  requireCondition(outcomeNumber > 0, `outcome is none of ${OUTCOMES.join(", ")}`);
  requireCondition(Array.isArray(proof.path), "path is not a list");
  const path = new Reader("path", Buffer.concat(proof.path.map((hash) => parseHash("path", hash))));
  const leaf = computeHash(DOMAINS.leaf, parseHash("id", proof.id), Buffer.of(outcomeNumber));
  const root = computeRoot(leaf, parseInteger("index", proof.index), commit.outcomeCount, path);
  requireCondition(root.equals(commit.outcomeRoot), "the path does not lead to the commit's outcome_root");
}

/**
 * @param {Network} network
 * @param {ProofFile} proof
 * @param {Commit} commit
 */
function verifyExpiry(network, proof, commit) {
  // Only the transfer binds the id to its expiry. Every id is absent at another one.
  const expiresAt = parseInteger("transfer.expires_at", proof.transfer?.expires_at);
  const key = Buffer.concat([encodeUnsigned(8, expiresAt), parseHash("id", proof.id)]);
  // Every id that nobody has signed is absent too, such as that of an ordered transfer with one changed field.
  const message = Buffer.of(DOMAINS.transferSignature, ...parseHash("id", proof.id));
  const signature = parseHex("signature", proof.signature);
  const isSigned = signature.length === 64 && isValidSignature(parseHash("sender", proof.transfer?.sender), message, signature);
  requireCondition(isSigned, "the sender has not signed the transfer");
  const reader = new Reader("expiry_proof", parseHex("expiry_proof", proof.expiry_proof));
  const [start, end, keyCount] = [reader.readBytes(KEY_BYTES), reader.readBytes(KEY_BYTES), reader.readVarint()];
  requireCondition(keyCount <= MAX_SEGMENT_KEY_COUNT, `key_count is ${keyCount}, expected at most 16`);
  const orderedKeys = Array.from({ length: Number(keyCount) }, () => reader.readBytes(KEY_BYTES));
  const [index, count, pathLength] = [reader.readUnsigned(4), reader.readUnsigned(4), reader.readVarint()];
  const path = new Reader("path", reader.readBytes(32 * Number(pathLength)));
  reader.requireEnd();
  const root = computeRoot(computeHash(DOMAINS.segment, network.chainId, start, end, ...orderedKeys), index, count, path);
  requireCondition(commit.sealRoot?.equals(root), "the path does not lead to the commit's seal_root");
  requireCondition(start.compare(key) <= 0 && key.compare(end) < 0, "the sealed range does not cover the transfer");
  requireCondition(!orderedKeys.some((orderedKey) => orderedKey.equals(key)), "the seal lists the transfer as ordered");
}

/**
 * @param {object} value
 * @param {string[]} knownNames
 */
function requireKnownFields(value, knownNames) {
  for (const name of Object.keys(value)) requireCondition(knownNames.includes(name), `the proof has the unknown field ${JSON.stringify(name)}`);
}

/**
 * @param {Network} network
 * @param {Record<string, unknown>} transfer as in a proof file
 * @returns {Buffer}
 */
export function computeTransferId({ chainId }, transfer) {
  requireCondition(typeof transfer === "object", "transfer is not an object");
  /** @param {string} name */
  const encodeInteger = (name) => encodeUnsigned(8, parseInteger(name, transfer[name]));
  const hasNonce = "nonce" in transfer;
  requireKnownFields(transfer, [...PAYMENT_FIELDS, ...(hasNonce ? ["nonce"] : ["payment_id", "expires_at", "max_fee", "reference"])]);
  const payment = [chainId, parseHash("sender", transfer.sender), parseHash("recipient", transfer.recipient), encodeInteger("amount")];
  if (hasNonce) return computeHash(DOMAINS.nonceTransferId, ...payment, encodeInteger("nonce"));
  const { payment_id: paymentId, reference } = transfer;
  requireCondition(typeof paymentId === "string" && /^(0|[1-9]\d{0,19})$/.test(paymentId), "payment_id is not a decimal string");
  requireCondition(typeof reference === "string" && Buffer.byteLength(reference) <= MAX_REFERENCE_BYTES, "reference is not text of at most 32 bytes");
  const paddedReference = Buffer.alloc(1 + MAX_REFERENCE_BYTES);
  paddedReference[0] = paddedReference.write(reference, 1);
  return computeHash(
    DOMAINS.transferId, ...payment, encodeUnsigned(8, BigInt(paymentId)), encodeInteger("expires_at"), encodeInteger("max_fee"), paddedReference);
}

/**
 * @param {Network} network
 * @param {Pick<ProofFile, "commits" | "certificate" | "summit_proof">} fields untrusted
 * @returns {SignedCommit} the first commit, and the threshold at which it is final
 */
export function verifyCommitChain(network, fields) {
  requireCondition(!fields.certificate || !fields.summit_proof, "the file has both certificate and summit_proof");
  const kind = fields.summit_proof ? "summit_proof" : "certificate";
  const reader = new Reader(kind, parseHex(kind, fields[kind]));
  const signed = kind === "certificate" ? verifyCertificate(network, reader) : verifySummitProof(network, reader);
  reader.requireEnd();
  requireCondition(Array.isArray(fields.commits), "commits is not a list");
  let firstCommit = signed.commit;
  for (const text of [...fields.commits].reverse()) {
    const commitReader = new Reader("commit", parseHex("commit", text));
    const commit = readCommit(commitReader);
    commitReader.requireEnd();
    const isLinked = commit.height + 1n === firstCommit.height && commit.hash.equals(firstCommit.previousHash);
    requireCondition(isLinked, `the commit at height ${firstCommit.height} does not follow the one before it`);
    firstCommit = commit;
  }
  return { ...signed, commit: firstCommit };
}

/**
 * Throws a VerificationError unless the id, outcome, height, index and transfer of proof are final,
 * or, in a file of EXPIRY_FILE_VERSION, its transfer has expired.
 * @param {Network} network
 * @param {ProofFile} proof untrusted
 * @returns {number} the threshold in percent
 */
export function verifyProof(network, proof) {
  const isExpiry = proof?.version === EXPIRY_FILE_VERSION;
  const expectedVersion = proof?.summit_proof ? 2 : 1;
  requireCondition(isExpiry || proof?.version === expectedVersion, `version is neither ${expectedVersion} nor ${EXPIRY_FILE_VERSION}`);
  requireCondition(parseHash("chain_id", proof.chain_id).equals(network.chainId), "chain_id is not that of the genesis");
  requireKnownFields(proof, [...COMMON_FIELDS, ...(isExpiry ? ["signature", "expiry_proof"] : OUTCOME_FIELDS)]);
  if (proof.transfer !== undefined && proof.transfer !== null) {
    requireCondition(computeTransferId(network, proof.transfer).equals(parseHash("id", proof.id)), "transfer does not hash to id");
  }
  const { commit, thresholdPercent } = verifyCommitChain(network, proof);
  if (isExpiry) verifyExpiry(network, proof, commit);
  else verifyOutcome(proof, commit);
  return Number(thresholdPercent);
}
