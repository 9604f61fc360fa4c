// Summit proofs, which a block has one round before its certificate.
import { SIGNATURE_BYTES } from "../ed25519.js";
import { bytesToHex, computeHash, Domain, equalBytes, HASH_BYTES, Reader, requireCondition } from "../encoding.js";
import type { Validator } from "../network.js";
import {
  type Commit, computeEraId, computeQuorumThreshold, type Header, MAX_VALIDATOR_COUNT, Phase, readCommit, readHeader, readHeaders, type SignedCommit,
  sumWeight, verifyHeaders,
} from "./certificate.js";

const MAX_ATTESTATION_BYTES = 1536;
const MAX_COMPLAINT_COUNT = 32;
const MAX_EVIDENCE_COUNT = 4;
const MAX_LEASE_REQUEST_COUNT = 64;
const MAX_LEVEL_COUNT = 7;
const MAX_LAYOUT = 2;
const LAST_OF_EPOCH_FLAG = 2 ** 32;
/** era, era_id, height, parent, round, proposer, payload_hash and payload_size */
const BLOCK_PREFIX_BYTES = 8 + 32 + 8 + 32 + 4 + 2 + 32 + 4;

/** Reads the previous era's last block and its commit hash. The result has one element of isBanned per validator. */
function readBans(chainId: Uint8Array, reader: Reader, validatorCount: number) {
  const startOffset = reader.offset;
  reader.readBytes(BLOCK_PREFIX_BYTES);
  reader.readList(MAX_EVIDENCE_COUNT, () => [readHeader(chainId, reader), readHeader(chainId, reader)]);
  const flags = reader.readVarint(2 * LAST_OF_EPOCH_FLAG - 1);
  const layout = flags >>> 2; // The shift drops LAST_OF_EPOCH_FLAG.
  const activatesNextRules = (flags & 2) !== 0;
  requireCondition(flags % 2 === 1, "the block with the bans ends no era");
  requireCondition(layout <= MAX_LAYOUT, `the rules version is ${layout}, expected a block layout of at most version ${MAX_LAYOUT}`);
  if (flags >= LAST_OF_EPOCH_FLAG) {
    reader.readBytes(2 * HASH_BYTES); // next_epoch_hash, changes_hash
    requireCondition(reader.readVarint(MAX_VALIDATOR_COUNT) === validatorCount, "the bans belong to another validator set");
  }
  const isBanned = Array.from({ length: validatorCount }, () => ({ isBanned: reader.readBool(), strikesAndSuspension: reader.readBytes(2) }).isBanned);
  if (layout >= 1) reader.readPrefixed(MAX_COMPLAINT_COUNT);
  if (layout >= 2) {
    reader.readBytes(8); // time_ms
    reader.readList(MAX_LEASE_REQUEST_COUNT, () => [reader.readBytes(2), reader.readVarint(), reader.readHash(), reader.readVarint(), reader.readBytes(SIGNATURE_BYTES)]);
    reader.readHash(); // next_leases_hash
  }
  return { blockId: computeHash(Domain.block, reader.getBytesFrom(startOffset)), commitHash: reader.readHash(), isBanned, countsWeight: layout > 0 || activatesNextRules };
}

/** Returns the first claim of attestation about the block of commit. */
function findClaim(attestation: Uint8Array, commit: Commit, validatorCount: number) {
  const claims = [];
  for (const reader = new Reader("attestation", attestation); !reader.isAtEnd();) {
    const claim = {
      blockId: reader.readHash(), commitHash: reader.readHash(), levelCount: reader.readUnsigned(1),
      quorum: BigInt(`0x${bytesToHex(reader.readBytes(8))}`), members: reader.readBytes(Math.ceil(validatorCount / 8)),
    };
    requireCondition(claim.levelCount >= 1 && claim.levelCount <= MAX_LEVEL_COUNT, `k is ${claim.levelCount}, expected 1 to ${MAX_LEVEL_COUNT}`);
    claims.push(claim);
  }
  const claim = claims.find(({ blockId }) => equalBytes(blockId, commit.blockId));
  requireCondition(claim && equalBytes(claim.commitHash, commit.hash), "the attestation does not claim the commit");
  return claim;
}

/** countValidators returns the size of the validator set of a commit, on which the encoding depends. */
export function readSummitProof(chainId: Uint8Array, reader: Reader, countValidators: (commit: Commit) => number): SignedCommit {
  const commit = readCommit(reader);
  const validatorCount = countValidators(commit);
  const bans = reader.readBool() ? readBans(chainId, reader, validatorCount) : undefined;
  const [attestation, proposal, confirmations] = [reader.readPrefixed(MAX_ATTESTATION_BYTES), readHeader(chainId, reader), readHeaders(chainId, reader)];
  const claim = findClaim(attestation, commit, validatorCount);
  const { era, eraId, phase } = proposal.body;
  requireCondition(!bans || equalBytes(computeEraId(chainId, era, bans.blockId, bans.commitHash), eraId), "the bans belong to another era");
  requireCondition(phase === Phase.proposal, `the proposal has phase ${phase}`);
  const panoramaHash = computeHash(Domain.confirmation, proposal.unitId, attestation);
  for (const { creator, body } of confirmations) {
    const confirms = body.phase === Phase.confirmation && equalBytes(body.eraId, eraId) && equalBytes(body.panoramaHash, panoramaHash);
    requireCondition(confirms && creator !== proposal.creator, `validator ${creator} does not confirm the proposal`);
  }
  const signers = [proposal, ...confirmations];
  requireCondition(!signers.some(({ creator }) => bans?.isBanned[creator]), "a signer is banned");

  const verifySigners = async (validators: readonly Validator[]) => {
    await verifyHeaders(validators, signers);
    const sumMemberWeight = (headers: Header[]) => sumWeight(
      headers.filter(({ creator }) => (claim.members[creator >> 3]! >> (creator % 8)) & 1).map(({ creator }) => validators[creator]));
    const totalWeight = sumWeight(validators);
    const bannedWeight = sumWeight(validators.filter((_, index) => bans?.countsWeight && bans.isBanned[index]));
    const quorum = claim.quorum < sumMemberWeight(signers) ? claim.quorum : sumMemberWeight(signers);
    requireCondition(computeQuorumThreshold(quorum, totalWeight) > 0, `weight ${quorum} of ${totalWeight} is no quorum`);
    const overlap = 2n * quorum + bannedWeight - totalWeight;
    return Math.min(
      Number((100n * (bannedWeight + overlap - (overlap >> BigInt(claim.levelCount)))) / totalWeight),
      computeQuorumThreshold(bannedWeight + quorum, totalWeight),
      Number((100n * (bannedWeight + sumMemberWeight(confirmations))) / totalWeight),
    );
  };
  return { commit, getEra: () => era, verifySigners };
}
