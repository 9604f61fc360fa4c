// Nodes in this process, for a chain whose first validator retired over a trust period ago. Each set has one validator.
import { createConnectRouter, type ServiceImpl } from "@connectrpc/connect";
import { createFetchHandler } from "@connectrpc/connect/protocol";

import { ChainReader } from "../src/chain.js";
import { createSigner, type Signer } from "../src/ed25519.js";
import { bytesToHex, computeHash, concatBytes, Domain, encodeUnsigned, encodeVarint, HASH_BYTES } from "../src/encoding.js";
import { BulrushService } from "../src/generated/bulrush/v1/bulrush_pb.js";
import { type Network, parseGenesis } from "../src/network.js";
import { NodeSet } from "../src/nodes.js";
import { hashLeaf } from "../src/proof/blake3.js";
import { SEAL_KEY_BYTES } from "../src/proof/certificate.js";

export type Service = Partial<ServiceImpl<typeof BulrushService>>;

interface CommitFields {
  readonly height: number;
  readonly timeMs: number;
  readonly era?: number;
  readonly nextEpochHash?: Uint8Array;
  readonly outcomeRoot?: Uint8Array;
  readonly outcomeCount?: number;
  readonly snapshotRoot?: Uint8Array;
  readonly previousHash?: Uint8Array;
  readonly sealRoot?: Uint8Array;
}

export const ZERO_HASH = new Uint8Array(HASH_BYTES);
export const ACCOUNT_KEY = new Uint8Array(HASH_BYTES).fill(9);
export const RETIREMENT_MS = Date.now() - 60 * 24 * 3600 * 1000;
/** The last block of the first epoch. */
export const LAST_HEIGHT = 10;
export const signers = await Promise.all([1, 2, 3].map((seed) => createSigner(new Uint8Array(HASH_BYTES).fill(seed)))) as [Signer, Signer, Signer];

export function createNetwork(): Network {
  return parseGenesis(JSON.stringify({
    format_version: 1, chain_name: "test", created_at: Math.floor(RETIREMENT_MS / 1000) - 3600,
    parameters: { era_rounds: 256, window: 6, max_payload_bytes: 1, minimum_balance: 1, snapshot_interval: 1024, rules_version: 2 },
    accounts: { count: 1, supply: 1, sha256: bytesToHex(ZERO_HASH) }, validators: [{ name: "v0", key: bytesToHex(signers[0].publicKey), weight: 1 }],
  }));
}

function encodePrefixed(bytes: Uint8Array): Uint8Array {
  return concatBytes(encodeVarint(bytes.length), bytes);
}

/** The validator of one epoch, whose only era has the epoch's number. */
export class EpochSigner {
  static readonly chainId = createNetwork().chainId;

  constructor(readonly index: number, readonly hash: Uint8Array, readonly signer: Signer, readonly transition: Uint8Array = new Uint8Array()) {}

  encodeCommit({ height, timeMs, nextEpochHash = this.hash, outcomeRoot = ZERO_HASH, outcomeCount = 1, snapshotRoot = ZERO_HASH, previousHash = ZERO_HASH, sealRoot = ZERO_HASH }: CommitFields): Uint8Array {
    return concatBytes(
      encodeUnsigned(8, height), ZERO_HASH, previousHash, outcomeRoot, encodeUnsigned(4, 2 ** 31 + (this.index > 0 ? 2 ** 30 : 0) + outcomeCount), encodeUnsigned(8, 0), snapshotRoot,
      encodeUnsigned(8, timeMs), nextEpochHash, ZERO_HASH, new Uint8Array(SEAL_KEY_BYTES), sealRoot, this.index > 0 ? encodeUnsigned(4, this.index) : new Uint8Array(),
    );
  }

  async certifyCommit(fields: CommitFields) {
    const [commit, { era = this.index }] = [this.encodeCommit(fields), fields];
    const body = concatBytes(encodeUnsigned(8, era), ZERO_HASH, encodeUnsigned(4, 0), Uint8Array.of(1, 0), ZERO_HASH, ZERO_HASH, ZERO_HASH, computeHash(Domain.commit, commit));
    const unitId = computeHash(Domain.unitId, computeHash(Domain.body, EpochSigner.chainId, body), new Uint8Array(2 + 4), ZERO_HASH);
    const signature = await this.signer.sign(concatBytes(Uint8Array.of(Domain.unitSignature), unitId));
    return { commits: [], summitProof: new Uint8Array(), certificate: concatBytes(commit, Uint8Array.of(1, 0), body, new Uint8Array(2 + 1), ZERO_HASH, signature) };
  }

  /** Ends the epoch at height. changeBytes is the size of the changes, which a client skips. */
  async replaceKey(signer: Signer, changeBytes = 0, height = LAST_HEIGHT + this.index): Promise<EpochSigner> {
    const step = concatBytes(
      ...[this.index + 1, height + 1, RETIREMENT_MS].map((value) => encodeUnsigned(8, value)), Uint8Array.of(0, 0, 1, 1), signer.publicKey, Uint8Array.of(1),
      encodePrefixed(new Uint8Array(changeBytes)),
    );
    const hash = computeHash(Domain.epoch, EpochSigner.chainId, this.hash, step);
    const { certificate } = await this.certifyCommit({ height, timeMs: RETIREMENT_MS, nextEpochHash: hash });
    return new EpochSigner(this.index + 1, hash, signer, concatBytes(encodePrefixed(step), encodePrefixed(certificate), Uint8Array.of(0)));
  }
}

export const retired = new EpochSigner(0, createNetwork().epochs[0].hash, signers[0]);
export const current = await retired.replaceKey(signers[1]);

/** Returns the proof of a snapshot whose only account is ACCOUNT_KEY. */
export function buildSnapshot(height: number, timeMs: number, balance: number, entryCount = 0) {
  const record = concatBytes(encodeUnsigned(8, balance), encodeUnsigned(8, 2 ** 52 + entryCount));
  const [addressHash, recordHash] = [hashLeaf(ACCOUNT_KEY, 0, true), hashLeaf(record, 0, true)];
  const chunkRoot = computeHash(Domain.root, encodeUnsigned(4, 2), computeHash(Domain.innerNode, addressHash, recordHash));
  const summary = concatBytes(encodeUnsigned(8, height), encodeUnsigned(8, timeMs), ...[1, 1, 1024].map((value) => encodeUnsigned(4, value)), chunkRoot, ZERO_HASH, ZERO_HASH);
  const proof = concatBytes(Uint8Array.of(2), summary, Uint8Array.of(1, 0, 0, 0, 0), ACCOUNT_KEY, Uint8Array.of(1), recordHash, record, Uint8Array.of(1), addressHash);
  return { proof, snapshotRoot: computeHash(Domain.summary, summary) };
}

/** Returns one page per transition. */
export function serveTransitions(...epochs: EpochSigner[]): Service {
  return { listTransitions: ({ firstEpoch }) => ({ transitions: epochs.slice(firstEpoch - 1, firstEpoch).map(({ transition }) => transition), latestEpoch: epochs.length }) };
}

/** Serves the certificates of commits, and the state of the last one as the latest. */
export function serveCommits(...commits: { epoch: EpochSigner; fields: CommitFields; proof: Uint8Array }[]): Service {
  const findCommit = (height: bigint) => commits.find(({ fields }) => fields.height >= height);
  const encodeState = ({ fields, proof }: (typeof commits)[number]) => ({ commitHeight: BigInt(fields.height), proof });
  return {
    getAccount: () => ({ height: BigInt(commits.at(-1)!.fields.height), proof: commits.at(-1)!.proof }),
    getAccountProofs: () => ({ earlier: encodeState(commits[0]!), later: encodeState(commits.at(-1)!) }),
    getCommitChain: async ({ height }) => ({ commitChain: await findCommit(height)?.epoch.certifyCommit(findCommit(height)!.fields) }),
  };
}

export function buildCommit(epoch: EpochSigner, height: number, timeMs: number, { proof, snapshotRoot } = buildSnapshot(height, timeMs, 5, 1)) {
  return { epoch, proof, fields: { height, timeMs, snapshotRoot } };
}

/** Returns the options of a client whose nodes are services in this process. */
export function connectNodes(...services: Service[]) {
  const routers = new Map(services.map((service, index) => [`http://node${index}.test`, createConnectRouter().service(BulrushService, service)]));
  const fetchResponse: typeof fetch = (input, options) => {
    const request = new Request(input, options);
    const { origin, pathname } = new URL(request.url);
    return createFetchHandler(routers.get(origin)!.handlers.find(({ requestPath }) => requestPath === pathname)!)(request);
  };
  return { network: createNetwork(), nodes: [...routers.keys()], fetch: fetchResponse };
}

export function createReader(...services: Service[]): ChainReader {
  const { network, nodes, fetch } = connectNodes(...services);
  return new ChainReader(network, new NodeSet(nodes, fetch));
}
