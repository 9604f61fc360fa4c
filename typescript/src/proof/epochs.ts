// Transitions between validator sets, and the choice of the set that may sign a commit.
import { computeHash, decodeBytes, Domain, equalBytes, HASH_BYTES, isZero, type Reader, requireCondition, VerificationError } from "../encoding.js";
import type { Epoch, Network, Validator } from "../network.js";
import {
  type Commit, computeEraId, computeQuorumThreshold, MAX_VALIDATOR_COUNT, readCertificate, readCommit, type SignedCommit, sumWeight,
} from "./certificate.js";
import { readSummitProof } from "./summit.js";

const MAX_PARAMETER_COUNT = 64;
const MAX_TOTAL_WEIGHT = 2n ** 48n;
const MAX_FILE_COMMIT_COUNT = 400_000;
/** The key of an index that a validator has left. */
export const VACANT_KEY = new Uint8Array(HASH_BYTES).with(0, 2);

/** Reports a commit that cannot be checked before the network has further transitions. */
export class UnknownEpochError extends VerificationError {
  constructor(epochIndex: number) {
    super(`the transition to epoch ${epochIndex} is missing`);
  }
}

/** Reports two certified branches, of which one may be that of retired keys. */
export class ForkError extends VerificationError {}

/** Consecutive commits that end just below the one in the certificate or the summit proof. One of those two is empty. */
export interface CommitChain {
  readonly commits: Uint8Array[];
  readonly certificate: Uint8Array;
  readonly summitProof: Uint8Array;
}

export interface ProvedCommit extends Commit {
  readonly thresholdPercent: number;
}

function verifyValidatorSet(validators: Validator[], previous: Pick<Epoch, "validators">): void {
  requireCondition(validators.length >= previous.validators.length, `the set has ${validators.length} indexes, expected at least ${previous.validators.length}`);
  const members = validators.filter(({ key, weight }) => weight > 0 || !equalBytes(key, VACANT_KEY));
  requireCondition(new Set(members.map(({ key }) => key.join())).size === members.length, "two validators have the same key");
  const hasValidWeights = members.length > 0 && members.every(({ weight }) => weight > 0) && sumWeight(members) <= MAX_TOTAL_WEIGHT;
  requireCondition(hasValidWeights, `the set has no validator, one of weight 0, or a total weight above ${MAX_TOTAL_WEIGHT}`);
}

export function readStep(reader: Reader, previous: Pick<Epoch, "validators" | "fee" | "lowestMinimumBalance">) {
  const startOffset = reader.offset;
  const start = { firstEra: reader.readUnsigned(8), firstHeight: reader.readUnsigned(8), startTimeMs: reader.readUnsigned(8), isHalted: reader.readBool() };
  const [fee = previous.fee, minimumBalance = Infinity] = reader.readList(MAX_PARAMETER_COUNT, () => reader.readVarint(Infinity));
  const bytesBeforeValidators = reader.getBytesFrom(startOffset);
  const validators = reader.readList(MAX_VALIDATOR_COUNT, (index) => {
    const key = reader.readBool() ? reader.readHash() : previous.validators[index]?.key ?? VACANT_KEY;
    requireCondition(!isZero(key), `the key of validator ${index} is zero`);
    return { key, weight: reader.readVarint() };
  });
  verifyValidatorSet(validators, previous);
  reader.readPrefixed(); // The changes, whose result the other fields state.
  return { ...start, fee, lowestMinimumBalance: Math.min(minimumBalance, previous.lowestMinimumBalance), validators, bytesBeforeValidators };
}

/** Returns the step and the two certificates of transition. */
export function splitTransition(transition: Uint8Array) {
  return decodeBytes("transition", transition, (reader) => [reader.readPrefixed(), reader.readPrefixed(), reader.readPrefixed()] as const);
}

async function deriveEpoch({ chainId }: Network, previous: Epoch, previousIndex: number, transition: Uint8Array): Promise<Epoch> {
  const [step, lastBytes, firstBytes] = splitTransition(transition);
  const hash = computeHash(Domain.epoch, chainId, previous.hash, step);
  const decodeCertificate = (bytes: Uint8Array) => decodeBytes("certificate", bytes, (reader) => readCertificate(chainId, reader));
  const last = decodeCertificate(lastBytes);
  const { commit } = last;
  let threshold = await last.verifySigners(previous.validators);
  const namesStep = !previous.isHalted && commit.epochIndex === previousIndex && commit.nextEpochHash && equalBytes(commit.nextEpochHash, hash);
  requireCondition(namesStep, `the commit at height ${commit.height} does not lead to epoch ${previousIndex + 1}`);
  const next = decodeBytes("step", step, (reader) => readStep(reader, previous));
  const lastEra = last.getEra(previous.validators);
  const isLast = lastEra >= previous.firstEra && lastEra + 1 === next.firstEra && commit.height >= previous.firstHeight
    && commit.height + 1 === next.firstHeight && commit.timeMs === next.startTimeMs;
  requireCondition(isLast, `the certificate for height ${commit.height} is not that of the last block of epoch ${previousIndex}`);
  if (firstBytes.length > 0) {
    const first = decodeCertificate(firstBytes);
    await first.verifySigners(next.validators);
    const isFirstEra = first.getEra(next.validators) === next.firstEra && equalBytes(first.eraId, computeEraId(chainId, next.firstEra, commit.blockId, commit.hash));
    requireCondition(isFirstEra, "the second certificate is not from the first era");
    const signingKeys = new Set(first.creators.map((creator) => next.validators[creator]!.key.join()));
    const overlap = sumWeight(previous.validators.filter(({ key }) => signingKeys.has(key.join())));
    threshold = Math.max(threshold, computeQuorumThreshold(overlap, sumWeight(previous.validators)));
  }
  return { ...next, hash, transition, thresholdLimit: Math.min(previous.thresholdLimit, threshold) };
}

/** Verifies the transitions to the epochs from firstIndex on, and adds them to network. Of two to one epoch, it keeps that with the higher threshold. */
export async function addTransitions(network: Network, firstIndex: number, transitions: Uint8Array[]): Promise<void> {
  for (const [offset, transition] of transitions.entries()) {
    const index = firstIndex + offset;
    const epoch = await deriveEpoch(network, network.epochs[index - 1]!, index - 1, transition);
    const known = network.epochs[index];
    if (known && !equalBytes(known.hash, epoch.hash)) throw new ForkError(`the validators of epoch ${index - 1} have certified two successors`);
    if (epoch.thresholdLimit > (known?.thresholdLimit ?? 0)) network.epochs[index] = epoch;
  }
}

function getEpoch(network: Network, { epochIndex }: Commit): Epoch {
  const epoch = network.epochs[epochIndex];
  if (!epoch) throw new UnknownEpochError(epochIndex);
  return epoch;
}

/** Returns the epoch whose validators may sign the commit in its era. */
function findSigners(network: Network, signed: SignedCommit): Epoch {
  const { commit } = signed;
  const [epoch, next] = [getEpoch(network, commit), network.epochs[commit.epochIndex + 1]];
  const era = signed.getEra(epoch.validators);
  const precedesNext = !next || (era < next.firstEra && commit.height < next.firstHeight && commit.timeMs <= next.startTimeMs);
  const isInEpoch = !epoch.isHalted && era >= epoch.firstEra && commit.height >= epoch.firstHeight && precedesNext;
  // The proof of an epoch's last block can precede the transition that it announces.
  const hasExpectedHash = !next || !commit.nextEpochHash || equalBytes(commit.nextEpochHash, commit.height + 1 === next.firstHeight ? next.hash : epoch.hash);
  requireCondition(isInEpoch && hasExpectedHash, `the signers of the commit at height ${commit.height} are retired or on another branch`);
  return epoch;
}

/** Returns the commits of chain in ascending order, if they are final at minThresholdPercent. */
export async function verifyCommitChain(network: Network, chain: CommitChain, minThresholdPercent: number): Promise<[ProvedCommit, ...ProvedCommit[]]> {
  requireCondition(chain.certificate.length === 0 || chain.summitProof.length === 0, "the proof has both a certificate and a summit proof");
  requireCondition(chain.commits.length <= MAX_FILE_COMMIT_COUNT, `the commit chain has ${chain.commits.length} commits, expected at most ${MAX_FILE_COMMIT_COUNT}`);
  const signed = chain.summitProof.length === 0
    ? decodeBytes("certificate", chain.certificate, (reader) => readCertificate(network.chainId, reader))
    : decodeBytes("summit proof", chain.summitProof, (reader) => readSummitProof(network.chainId, reader, (commit) => getEpoch(network, commit).validators.length));
  const commits = [...chain.commits.map((bytes) => decodeBytes("commit", bytes, readCommit)), signed.commit];
  for (const [index, commit] of commits.slice(1).entries()) {
    const previous = commits[index]!;
    const isSuccessor = previous.height + 1 === commit.height && previous.timeMs <= commit.timeMs && equalBytes(previous.hash, commit.previousHash);
    requireCondition(isSuccessor, `the commit at height ${commit.height} does not follow the one before it`);
  }
  const { firstEpochIndex = 0 } = network;
  requireCondition(commits.every(({ epochIndex }) => epochIndex >= firstEpochIndex), `the proof has a commit from before epoch ${firstEpochIndex}, at which it starts`);
  const epoch = findSigners(network, signed);
  const thresholdPercent = Math.min(await signed.verifySigners(epoch.validators), epoch.thresholdLimit);
  requireCondition(thresholdPercent >= minThresholdPercent, `the proof reaches ${thresholdPercent}%, expected at least ${minThresholdPercent}%`);
  return commits.map((commit) => ({ ...commit, thresholdPercent })) as [ProvedCommit, ...ProvedCommit[]];
}
