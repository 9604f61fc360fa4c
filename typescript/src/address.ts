import { bech32m } from "@scure/base";

import { HASH_BYTES, requireCondition } from "./encoding.js";
import type { Network } from "./network.js";

const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const PORTABLE_PREFIX = "br";

function derivePrefix(chainId: Uint8Array): string {
  return PORTABLE_PREFIX + bech32m.toWords(chainId.subarray(0, 3)).slice(0, 4).map((word) => ALPHABET[word]).join("");
}

/** Returns the address of publicKey with the prefix of network. */
export function formatAddress(network: Network, publicKey: Uint8Array): string {
  return bech32m.encode(derivePrefix(network.chainId), bech32m.toWords(publicKey));
}

/** Returns the public key of an address of network, of its predecessor or of any network. Hex has no checksum, and is refused. */
export function parseAddress(network: Network, text: string): Uint8Array {
  const decoded = bech32m.decodeUnsafe(text);
  const publicKey = decoded && bech32m.fromWordsUnsafe(decoded.words);
  requireCondition(decoded && publicKey && publicKey.length === HASH_BYTES, `${JSON.stringify(text)} is no valid Bech32m address`);
  const prefixes = [derivePrefix(network.chainId), derivePrefix(network.predecessorChainId ?? network.chainId), PORTABLE_PREFIX];
  requireCondition(prefixes.includes(decoded.prefix), `the address belongs to another network: its prefix is ${decoded.prefix}, expected ${prefixes[0]}`);
  return publicKey;
}
