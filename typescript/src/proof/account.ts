// The proof of one account against one commit. "Account proofs" in docs/ledger.md has the encodings.
import {
  compareBytes, computeHash, concatBytes, decodeBytes, Domain, encodeUnsigned, equalBytes, HASH_BYTES, isZero, Reader, requireCondition, sha256,
} from "../encoding.js";
import { hashLeaf, hashParent, LEAF_BYTES } from "./blake3.js";
import type { Commit } from "./certificate.js";
import { computePathRoot, readPath } from "./outcome.js";

const Kind = { current: 1, snapshot: 2, activation: 3 } as const;
const MAX_PROOF_BYTES = 2 ** 20;
const RECORD_BYTES = 16;
const ENTRY_COUNT_FLAG = 2 ** 52;
/** For each level of changes, the number of leading key bits that select one of its runs. */
const PREFIX_BIT_COUNTS = [0, 2, 4, 7, 4, 7];
const GROUP_DEPTH = 3;
const BUCKET_LOAD = 128;
const MAX_BUCKET_BITS = 16;
const MAX_BUCKET_LENGTH = 2 ** 15;
const CREATED_FORMAT = { keyBytes: HASH_BYTES, entryBytes: HASH_BYTES + 4, entriesPerPage: 4 };
const CHANGED_FORMAT = { keyBytes: 4, entryBytes: 4 + RECORD_BYTES, entriesPerPage: 8 };

type RunFormat = typeof CREATED_FORMAT;
type Summary = ReturnType<typeof readSummary>;

/** The proved state of one address after the block at height. */
export interface AccountState {
  readonly exists: boolean;
  readonly balance: number;
  readonly entryCount: number;
  readonly isGenesisAccount: boolean;
  readonly height: number;
  readonly timeMs: number;
}

function readRoots(reader: Reader, commit: Commit) {
  const startOffset = reader.offset;
  const roots = {
    activationHeight: reader.readUnsigned(8), activation: reader.readHash(), baseHeight: reader.readUnsigned(8), base: reader.readHash(),
    levels: PREFIX_BIT_COUNTS.map(() => ({ created: reader.readHash(), changed: reader.readHash() })),
  };
  const stateRoot = computeHash(Domain.stateRoot, reader.getBytesFrom(startOffset));
  requireCondition(commit.stateRoot && equalBytes(commit.stateRoot, stateRoot), "the roots do not match the state root");
  return roots;
}

function readSummary(reader: Reader, root: Uint8Array) {
  const startOffset = reader.offset;
  const summary = {
    height: reader.readUnsigned(8), timeMs: reader.readUnsigned(8), accountCount: reader.readUnsigned(4), genesisCount: reader.readUnsigned(4),
    chunkBytes: reader.readUnsigned(4), chunkRoot: reader.readHash(), addressSetRoot: reader.readHash(), manifestHash: reader.readHash(),
  };
  requireCondition(equalBytes(computeHash(Domain.summary, reader.getBytesFrom(startOffset)), root) && summary.chunkBytes > 0, "the summary does not match its root");
  return summary;
}

/** Returns the address or the record of an account in the base. */
function readItem(reader: Reader, base: Summary, accountIndex: number, itemBytes: number): Uint8Array {
  requireCondition(accountIndex < base.accountCount, `account ${accountIndex} is not among the ${base.accountCount} of the base`);
  const countChunks = (bytes: number) => Math.ceil((base.accountCount * bytes) / base.chunkBytes);
  const [chunkIndex, offset] = [Math.floor((accountIndex * itemBytes) / base.chunkBytes), (accountIndex * itemBytes) % base.chunkBytes];
  const chunkBytes = Math.min(base.chunkBytes, base.accountCount * itemBytes - chunkIndex * base.chunkBytes);
  const leafIndex = Math.floor(offset / LEAF_BYTES);
  const content = reader.readBytes(Math.min(LEAF_BYTES, chunkBytes - leafIndex * LEAF_BYTES));
  let node = hashLeaf(content, leafIndex, chunkBytes <= LEAF_BYTES);
  for (let size = LEAF_BYTES, position = leafIndex; size < chunkBytes; size *= 2, position >>= 1) {
    const isRoot = 2 * size >= chunkBytes;
    if (position % 2 === 1) node = hashParent(reader.readHash(), node, isRoot);
    else if ((position + 1) * size < chunkBytes) node = hashParent(node, reader.readHash(), isRoot);
  }
  const firstChunk = itemBytes === RECORD_BYTES ? countChunks(HASH_BYTES) : 0;
  const root = computePathRoot(node, firstChunk + chunkIndex, countChunks(HASH_BYTES) + countChunks(RECORD_BYTES), readPath(reader));
  requireCondition(equalBytes(root, base.chunkRoot), `the bytes of account ${accountIndex} are not those of the base`);
  return content.subarray(offset % LEAF_BYTES).subarray(0, itemBytes);
}

function hashPair(node: Uint8Array, sibling: Uint8Array, isNodeRight: boolean): Uint8Array {
  return sha256(isNodeRight ? concatBytes(sibling, node) : concatBytes(node, sibling));
}

/** Returns the value of key in the page of a run that covers it, and the root of the run. */
function readPage(reader: Reader, { keyBytes, entryBytes, entriesPerPage }: RunFormat, key: Uint8Array): { value?: Uint8Array; root: Uint8Array } {
  if (!reader.readBool()) return { root: new Uint8Array(HASH_BYTES) };
  const stride = entriesPerPage * entryBytes;
  const page = reader.readBytes(1 + stride + keyBytes);
  const [size, content, pageIndex, groupCount] = [page[0]!, page.subarray(1), reader.readVarint(2 ** 32 - 1), reader.readVarint(2 ** 32 - 1)];
  let node: Uint8Array = sha256(page);
  for (let depth = 0; depth < GROUP_DEPTH; depth++) node = hashPair(node, reader.readHash(), (pageIndex >>> depth) % 2 === 1);
  const compareKey = (offset: number) => compareBytes(key, content.subarray(offset, offset + keyBytes));
  requireCondition((pageIndex === 0 || compareKey(0) >= 0) && (size < content.length || compareKey(stride) < 0), `page ${pageIndex} does not cover the key`);
  let value: Uint8Array | undefined;
  for (let offset = 0; offset < Math.min(size, stride); offset += entryBytes) {
    if (compareKey(offset) === 0) value = content.subarray(offset + keyBytes, offset + entryBytes);
  }
  return { value, root: computePathRoot(node, pageIndex >>> GROUP_DEPTH, groupCount, readPath(reader)) };
}

/** Returns the value of key in the newest of the trees with roots that lists it. */
function findInLevels(reader: Reader, format: RunFormat, roots: Uint8Array[], key: Uint8Array): Uint8Array | undefined {
  for (const [depth, expectedRoot] of roots.entries()) {
    if (isZero(expectedRoot)) continue;
    const siblings = Array.from({ length: PREFIX_BIT_COUNTS[depth]! }, () => reader.readHash());
    const { value, root } = readPage(reader, format, key);
    const treeRoot = siblings.reduceRight((node, sibling, bit) => (isZero(node) && isZero(sibling) ? node : hashPair(node, sibling, ((key[0]! >> (7 - bit)) & 1) === 1)), root);
    requireCondition(equalBytes(treeRoot, expectedRoot), `the page does not match the root of level ${depth}`);
    if (value) return value;
  }
  return undefined;
}

function verifyBucket(reader: Reader, base: Summary, absentKey: Uint8Array): void {
  const members = reader.readList(MAX_BUCKET_LENGTH, () => reader.readHash());
  requireCondition(!members.some((member) => equalBytes(member, absentKey)), "the address is reported as absent, but its bucket lists it");
  const head = members.reduce((previous, member) => sha256(concatBytes(previous, member)), new Uint8Array(HASH_BYTES));
  const bitCount = Math.min(MAX_BUCKET_BITS, 32 - Math.clz32(base.accountCount / BUCKET_LOAD));
  const bucketIndex = new Reader("digest", sha256(absentKey)).readUnsigned(2) >> (MAX_BUCKET_BITS - bitCount);
  requireCondition(equalBytes(computePathRoot(head, bucketIndex, 2 ** bitCount, readPath(reader)), base.addressSetRoot), `bucket ${bucketIndex} is not that of the base`);
}

function encodeChangedKey(accountIndex: number): Uint8Array {
  return encodeUnsigned(4, Number.parseInt([...accountIndex.toString(2).padStart(32, "0")].reverse().join(""), 2));
}

/** The prover chooses the state, so the caller must check its height. */
export function verifyAccountProof(commit: Commit, publicKey: Uint8Array, proof: Uint8Array): AccountState {
  requireCondition(proof.length <= MAX_PROOF_BYTES, `the account proof has ${proof.length} bytes, expected at most ${MAX_PROOF_BYTES}`);
  return decodeBytes("account proof", proof, (reader) => {
    const kind = reader.readUnsigned(1);
    requireCondition(kind >= Kind.current && kind <= Kind.activation, `the account proof has the kind ${kind}, expected 1 to 3`);
    const roots = kind === Kind.snapshot ? undefined : readRoots(reader, commit);
    const base = readSummary(reader, (kind === Kind.current ? roots?.base : roots?.activation) ?? commit.snapshotRoot);
    // The transitions limit the commits of a retired set, so its keys cannot prove a later state.
    requireCondition(base.height <= commit.height && base.timeMs <= commit.timeMs, `the state at height ${base.height} is later than its commit`);
    const [levels, { height, timeMs }] = roots && kind === Kind.current ? [roots.levels, commit] : [[], base];
    let index: number;
    if (reader.readBool()) {
      index = reader.readUnsigned(4);
      requireCondition(equalBytes(readItem(reader, base, index, HASH_BYTES), publicKey), `account ${index} has another address`);
    } else {
      const created = findInLevels(reader, CREATED_FORMAT, levels.map((level) => level.created), publicKey);
      if (!created) {
        verifyBucket(reader, base, publicKey);
        return { exists: false, balance: 0, entryCount: 0, isGenesisAccount: false, height, timeMs };
      }
      index = new Reader("account index", created).readUnsigned(4);
    }
    const changed = findInLevels(reader, CHANGED_FORMAT, levels.map((level) => level.changed), encodeChangedKey(index));
    const record = new Reader("record", changed ?? readItem(reader, base, index, RECORD_BYTES));
    const [balance, counter] = [record.readUnsigned(8), record.readUnsigned(8)];
    return { exists: true, balance, entryCount: Math.max(0, counter - ENTRY_COUNT_FLAG), isGenesisAccount: index < base.genesisCount, height, timeMs };
  });
}
