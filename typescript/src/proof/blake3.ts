// The inner nodes of a BLAKE3 tree, which libraries for JavaScript do not expose. They let one leaf and its siblings prove part of a chunk.
import { concatBytes } from "../encoding.js";

export const LEAF_BYTES = 1024;
const BLOCK_BYTES = 64;
const ROUND_COUNT = 7;
const Flag = { leafStart: 1, leafEnd: 2, parent: 4, root: 8 } as const;
const INITIAL_VALUE = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const QUARTER_ROUNDS = [
  [0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15], [0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14],
] as const;

function compressBlock(chainingValue: number[], block: Uint8Array, counter: number, flags: number): number[] {
  const view = new DataView(concatBytes(block, new Uint8Array(BLOCK_BYTES - block.length)).buffer);
  let words = PERMUTATION.map((_, index) => view.getUint32(4 * index, true));
  const state = Uint32Array.of(...chainingValue, ...INITIAL_VALUE.slice(0, 4), counter, 0, block.length, flags);
  const mixWords = (sumIndex: number, addend: number, rotatedIndex: number, bitCount: number) => {
    state[sumIndex]! += addend;
    const mixed = state[rotatedIndex]! ^ state[sumIndex]!;
    state[rotatedIndex] = (mixed >>> bitCount) | (mixed << (32 - bitCount));
  };
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const [index, [a, b, c, d]] of QUARTER_ROUNDS.entries()) {
      mixWords(a, state[b]! + words[2 * index]!, d, 16);
      mixWords(c, state[d]!, b, 12);
      mixWords(a, state[b]! + words[2 * index + 1]!, d, 8);
      mixWords(c, state[d]!, b, 7);
    }
    words = PERMUTATION.map((index) => words[index]!);
  }
  return INITIAL_VALUE.map((_, index) => state[index]! ^ state[index + 8]!);
}

function encodeWords(words: number[]): Uint8Array {
  return Uint8Array.from(words.flatMap((word) => [word, word >>> 8, word >>> 16, word >>> 24]));
}

export function hashLeaf(content: Uint8Array, leafIndex: number, isRoot: boolean): Uint8Array {
  let chainingValue = INITIAL_VALUE;
  for (let offset = 0; offset < content.length; offset += BLOCK_BYTES) {
    const endFlags = offset + BLOCK_BYTES < content.length ? 0 : Flag.leafEnd | (isRoot ? Flag.root : 0);
    chainingValue = compressBlock(chainingValue, content.subarray(offset, offset + BLOCK_BYTES), leafIndex, (offset === 0 ? Flag.leafStart : 0) | endFlags);
  }
  return encodeWords(chainingValue);
}

export function hashParent(left: Uint8Array, right: Uint8Array, isRoot: boolean): Uint8Array {
  return encodeWords(compressBlock(INITIAL_VALUE, concatBytes(left, right), 0, Flag.parent | (isRoot ? Flag.root : 0)));
}
