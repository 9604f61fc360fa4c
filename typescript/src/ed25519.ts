import { ed25519 } from "@noble/curves/ed25519.js";

import { concatBytes, equalBytes, parseHash, parseHex, parseJson, parseObject, requireCondition } from "./encoding.js";

export const SIGNATURE_BYTES = 64;
/** The PKCS #8 encoding of an Ed25519 key is this prefix followed by the seed. */
const PKCS8_PREFIX = parseHex("prefix", "302e020100300506032b657004220420");

/** Signs for one account. Implement it for a hardware module or for a key that Web Crypto holds. */
export interface Signer {
  readonly publicKey: Uint8Array;
  /** Returns the RFC 8032 signature of message. */
  sign(message: Uint8Array): Promise<Uint8Array>;
}

/** Returns the signer of an RFC 8032 seed of 32 bytes. In a browser, it needs a secure context. */
export async function createSigner(seed: Uint8Array): Promise<Signer> {
  const publicKey = ed25519.getPublicKey(seed);
  const key = await crypto.subtle.importKey("pkcs8", concatBytes(PKCS8_PREFIX, seed), "Ed25519", false, ["sign"]);
  return { publicKey, sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", key, Uint8Array.from(message))) };
}

/** Returns the signer of a file that `bulrush keygen` wrote. */
export async function parseKeyFile(contents: string): Promise<Signer> {
  const fields = parseObject("the key file", parseJson("the key file", contents), ["version", "public_key", "seed"]);
  const signer = await createSigner(parseHash("seed", fields.seed));
  requireCondition(equalBytes(signer.publicKey, parseHash("public_key", fields.public_key)), "the key file is damaged: public_key is not that of seed");
  return signer;
}

/**
 * Applies the rules of ZIP-215, as nodes do. Web Crypto is much faster, but rejects a few signatures that
 * nodes accept. With it alone, one hostile validator would make every proof fail.
 */
export async function isValidSignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
  const isStrictlyValid = await crypto.subtle.importKey("raw", Uint8Array.from(publicKey), "Ed25519", false, ["verify"])
    .then((key) => crypto.subtle.verify("Ed25519", key, Uint8Array.from(signature), Uint8Array.from(message)))
    .catch(() => false);
  return isStrictlyValid || ed25519.verify(signature, message, publicKey, { zip215: true });
}

/** Reports whether some private key has publicKey, and nobody else can sign for it. */
export function isUsableKey(publicKey: Uint8Array): boolean {
  try {
    return !ed25519.Point.fromBytes(publicKey).isSmallOrder();
  } catch {
    return false;
  }
}
