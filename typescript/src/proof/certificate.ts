// Commits, the signed headers of validators, and certificates.
import { isValidSignature, SIGNATURE_BYTES } from "../ed25519.js";
import { computeHash, concatBytes, Domain, encodeUnsigned, equalBytes, HASH_BYTES, type Reader, requireCondition } from "../encoding.js";
import type { Validator } from "../network.js";

export const Phase = { proposal: 0, confirmation: 1, witness: 2 } as const;
export const MAX_VALIDATOR_COUNT = 1024;
/** The size of an expiry time and a transfer id. */
export const SEAL_KEY_BYTES = 8 + HASH_BYTES;
const EXTENSION_FLAG = 2 ** 31;
const EPOCH_FLAG = 2 ** 30;
const MAX_SEQUENCE = 2 ** 24;

/** The result of executing a block. */
export interface Commit {
  readonly hash: Uint8Array;
  readonly height: number;
  readonly blockId: Uint8Array;
  readonly previousHash: Uint8Array;
  readonly outcomeRoot: Uint8Array;
  readonly outcomeCount: number;
  readonly snapshotRoot: Uint8Array;
  readonly epochIndex: number;
  /** It is 0 before rules version 2, where the later fields are absent. */
  readonly timeMs: number;
  readonly nextEpochHash?: Uint8Array;
  readonly stateRoot?: Uint8Array;
  readonly sealRoot?: Uint8Array;
}

type Body = ReturnType<typeof readBody>;

export interface Header {
  readonly body: Body;
  readonly creator: number;
  readonly signature: Uint8Array;
  readonly unitId: Uint8Array;
}

/** A commit with signatures that have not been checked yet. */
export interface SignedCommit {
  readonly commit: Commit;
  /** Returns the era number that most of the signers' weight names, since a hostile signer can name any. */
  getEra(validators: readonly Validator[]): number;
  /** Returns the threshold in percent that the signatures reach. */
  verifySigners(validators: readonly Validator[]): Promise<number>;
}

/** The result is rounded above 2^53, where only a hostile signer's header lies. */
function readEra(reader: Reader): number {
  return reader.readUnsigned(4) * 2 ** 32 + reader.readUnsigned(4);
}

export function readCommit(reader: Reader): Commit {
  const startOffset = reader.offset;
  const fields = {
    height: reader.readUnsigned(8), blockId: reader.readHash(), previousHash: reader.readHash(), outcomeRoot: reader.readHash(),
    outcomeCount: reader.readUnsigned(4), snapshotHeight: reader.readUnsigned(8), snapshotRoot: reader.readHash(), epochIndex: 0, timeMs: 0,
  };
  const extension = fields.outcomeCount >= EXTENSION_FLAG && {
    timeMs: reader.readUnsigned(8), nextEpochHash: reader.readHash(), stateRoot: reader.readHash(),
    sealEnd: reader.readBytes(SEAL_KEY_BYTES), sealRoot: reader.readHash(),
    outcomeCount: fields.outcomeCount % EPOCH_FLAG, epochIndex: fields.outcomeCount & EPOCH_FLAG ? reader.readUnsigned(4) : 0,
  };
  requireCondition(!extension || extension.epochIndex > 0 || !(fields.outcomeCount & EPOCH_FLAG), `the commit at height ${fields.height} has the epoch flag, but epoch 0`);
  return { ...fields, ...extension, hash: computeHash(Domain.commit, reader.getBytesFrom(startOffset)) };
}

function readBody(chainId: Uint8Array, reader: Reader) {
  const startOffset = reader.offset;
  const fields = {
    era: readEra(reader), eraId: reader.readHash(), round: reader.readUnsigned(4), phase: reader.readUnsigned(1), hasBlock: reader.readBool(),
    panoramaHash: reader.readHash(), vote: reader.readHash(), finalized: reader.readHash(), commitHash: reader.readHash(),
  };
  requireCondition(fields.phase <= Phase.witness, `phase is ${fields.phase}, expected 0 to 2`);
  requireCondition(!fields.hasBlock || fields.phase === Phase.proposal, "a unit that is no proposal has a block");
  return { ...fields, hash: computeHash(Domain.body, chainId, reader.getBytesFrom(startOffset)) };
}

/** By default, the body precedes the other fields. */
export function readHeader(chainId: Uint8Array, reader: Reader, body = readBody(chainId, reader)): Header {
  const [creator, sequence, previous] = [reader.readUnsigned(2), reader.readVarint(MAX_SEQUENCE), reader.readHash()];
  const unitId = computeHash(Domain.unitId, body.hash, encodeUnsigned(2, creator), encodeUnsigned(4, sequence), previous);
  return { body, creator, unitId, signature: reader.readBytes(SIGNATURE_BYTES) };
}

/** Reads headers that share their bodies, and checks that their creators ascend. */
export function readHeaders(chainId: Uint8Array, reader: Reader): Header[] {
  const bodies: Body[] = [];
  let previousCreator = -1;
  return reader.readList(MAX_VALIDATOR_COUNT, () => {
    const header = readHeader(chainId, reader, (bodies[reader.readVarint(bodies.length)] ??= readBody(chainId, reader)));
    requireCondition(header.creator > previousCreator, "the creators do not ascend");
    previousCreator = header.creator;
    return header;
  });
}

export async function verifyHeaders(validators: readonly Validator[], headers: Header[]): Promise<void> {
  await Promise.all(headers.map(async ({ creator, unitId, signature }) => {
    const validator = validators[creator];
    requireCondition(validator?.weight, `creator ${creator} is no validator`);
    const isValid = await isValidSignature(validator.key, concatBytes(Uint8Array.of(Domain.unitSignature), unitId), signature);
    requireCondition(isValid, `the signature of validator ${creator} is invalid`);
  }));
}

export function sumWeight(validators: readonly (Validator | undefined)[]): bigint {
  return validators.reduce((sum, validator) => sum + BigInt(validator?.weight ?? 0), 0n);
}

/** Returns the threshold in percent of a certificate by weight, or 0 if that is no quorum. */
export function computeQuorumThreshold(weight: bigint, totalWeight: bigint): number {
  return 3n * weight > 2n * totalWeight ? Number((100n * (3n * weight - totalWeight)) / (3n * totalWeight)) : 0;
}

export function computeEraId(chainId: Uint8Array, era: number, lastBlockId: Uint8Array, lastCommitHash: Uint8Array): Uint8Array {
  return computeHash(Domain.eraId, chainId, encodeUnsigned(8, era), lastBlockId, lastCommitHash);
}

export function readCertificate(chainId: Uint8Array, reader: Reader): SignedCommit & { eraId: Uint8Array; creators: number[] } {
  const [commit, headers] = [readCommit(reader), readHeaders(chainId, reader)];
  requireCondition(headers[0], "the certificate has no signers");
  const { eraId } = headers[0].body;
  for (const body of new Set(headers.map((header) => header.body))) {
    requireCondition(equalBytes(body.eraId, eraId), "the headers belong to different eras");
    requireCondition(equalBytes(body.finalized, commit.blockId) && equalBytes(body.commitHash, commit.hash), "a validator has signed another commit");
  }
  const creators = headers.map((header) => header.creator);
  const verifySigners = async (validators: readonly Validator[]) => {
    const threshold = computeQuorumThreshold(sumWeight(creators.map((creator) => validators[creator])), sumWeight(validators));
    requireCondition(threshold > 0, `the ${creators.length} signers of the certificate are no quorum`);
    await verifyHeaders(validators, headers);
    return threshold;
  };
  const getEra = (validators: readonly Validator[]) => {
    const weightsByEra = new Map<number, number>();
    for (const { creator, body } of headers) weightsByEra.set(body.era, (weightsByEra.get(body.era) ?? 0) + Number(validators[creator]?.weight ?? 0));
    return [...weightsByEra].reduce((heaviest, next) => (next[1] > heaviest[1] ? next : heaviest))[0];
  };
  return { commit, getEra, eraId, creators, verifySigners };
}
