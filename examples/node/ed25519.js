// Ed25519 verification by the rules of ZIP-215, which nodes apply.
import { Buffer } from "node:buffer";
import { createHash, createPublicKey, verify } from "node:crypto";

import * as noble from "@noble/ed25519";

noble.etc.sha512Sync = (...parts) => createHash("sha512").update(Buffer.concat(parts)).digest();

/**
 * node:crypto is much faster, but rejects a few signatures that nodes accept. With it alone, one hostile signer would make every proof fail.
 * @param {Buffer} key
 * @param {Buffer} message
 * @param {Buffer} signature
 * @returns {boolean}
 */
export function isValidSignature(key, message, signature) {
  const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } });
  return verify(null, message, publicKey, signature) || noble.verify(signature, message, key, { zip215: true });
}
