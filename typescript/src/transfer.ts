import { ed25519 } from "@noble/curves/ed25519.js";

import { formatAddress } from "./address.js";
import { isValidSignature, SIGNATURE_BYTES, type Signer } from "./ed25519.js";
import {
  bytesToHex, computeHash, concatBytes, Domain, encodeUnsigned, equalBytes, HASH_BYTES, parseHash, parseHex, parseInteger, parseObject, parseString,
  type Reader, requireCondition, utf8ToBytes,
} from "./encoding.js";
import type { Transfer as TransferMessage } from "./generated/bulrush/v1/bulrush_pb.js";
import type { Network } from "./network.js";

export const MAX_REFERENCE_BYTES = 32;
/** The sizes of the binary form without and with its signature. */
export const FIELD_BYTES = 2 * HASH_BYTES + 4 * 8 + 1 + MAX_REFERENCE_BYTES;
export const TRANSFER_BYTES = FIELD_BYTES + SIGNATURE_BYTES;
/** The account that receives the fees. The key whose seed is this address signs its transfers. */
export const TREASURY = parseHash("treasury", "42756c7275736820747265617375727900000000000000000000000000000002");
const REFERENCE_DECODER = new TextDecoder("utf-8", { ignoreBOM: true });
const COMMON_FIELDS = ["sender", "recipient", "amount"] as const;
const CURRENT_FIELDS = [...COMMON_FIELDS, "payment_id", "expires_at", "max_fee", "reference"] as const;

/** The fields that the id of a transfer covers. */
export interface Transfer {
  readonly sender: Uint8Array;
  readonly recipient: Uint8Array;
  readonly amount: number;
  readonly paymentId: bigint;
  /** The first Unix second in which no block can order the transfer. */
  readonly expiresAt: number;
  readonly maxFee: number;
  readonly reference: string;
  /** Set only before rules version 2, where the four fields above are zero. */
  readonly nonce?: number;
}

export interface SignedTransfer extends Transfer {
  readonly signature: Uint8Array;
}

/** A transfer as the package reports it, with its id in hex and its addresses in Bech32m. */
export interface TransferSummary {
  readonly id: string;
  readonly sender: string;
  readonly recipient: string;
  readonly amount: number;
  /** The sender's text. It can hold control characters, so escape it for a terminal, a page or a spreadsheet. */
  readonly reference: string;
}

export function encodeReference(reference: string): Uint8Array {
  const bytes = utf8ToBytes(reference);
  requireCondition(!/\p{Surrogate}/u.test(reference), "the reference has an unpaired surrogate, which UTF-8 cannot encode");
  requireCondition(bytes.length <= MAX_REFERENCE_BYTES, `the reference has ${bytes.length} bytes in UTF-8, expected at most ${MAX_REFERENCE_BYTES}`);
  return concatBytes(Uint8Array.of(bytes.length), bytes, new Uint8Array(MAX_REFERENCE_BYTES - bytes.length));
}

function encodeFields({ sender, recipient, amount, paymentId, expiresAt, maxFee, reference }: Transfer): Uint8Array {
  return concatBytes(sender, recipient, ...[amount, paymentId, expiresAt, maxFee].map((value) => encodeUnsigned(8, value)), encodeReference(reference));
}

/** The inverse of encodeFields. */
export function readTransfer(reader: Reader): Transfer {
  const [sender, recipient, amount, paymentId] = [reader.readHash(), reader.readHash(), reader.readUnsigned(8), BigInt(`0x${bytesToHex(reader.readBytes(8))}`)];
  const [expiresAt, maxFee, referenceSize] = [reader.readUnsigned(8), reader.readUnsigned(8), reader.readUnsigned(1)];
  return { sender, recipient, amount, paymentId, expiresAt, maxFee, reference: REFERENCE_DECODER.decode(reader.readBytes(MAX_REFERENCE_BYTES).subarray(0, referenceSize)) };
}

export function decodeTransferMessage(message: TransferMessage | undefined): Transfer {
  requireCondition(message, "an entry lacks its transfer");
  const { sender, recipient, amount, nonce, paymentId, expiresAt, maxFee, reference } = message;
  const common = { sender: parseHash("sender", sender), recipient: parseHash("recipient", recipient), amount: parseInteger("amount", amount) };
  return nonce === undefined
    ? { ...common, paymentId, reference, expiresAt: parseInteger("expires_at", expiresAt), maxFee: parseInteger("max_fee", maxFee) }
    : buildNonceTransfer(common, parseInteger("nonce", nonce));
}

/** Returns the binary form that SubmitBatch takes. */
export function encodeTransfer(signed: SignedTransfer): Uint8Array {
  return concatBytes(encodeFields(signed), signed.signature);
}

export function computeTransferId(chainId: Uint8Array, transfer: Transfer): Uint8Array {
  const { sender, recipient, amount, nonce } = transfer;
  if (nonce === undefined) return computeHash(Domain.transferId, chainId, encodeFields(transfer));
  return computeHash(Domain.nonceTransferId, chainId, sender, recipient, encodeUnsigned(8, amount), encodeUnsigned(8, nonce));
}

function buildSigningMessage(chainId: Uint8Array, transfer: Transfer): Uint8Array {
  return concatBytes(Uint8Array.of(Domain.transferSignature), computeTransferId(chainId, transfer));
}

export async function signTransfer(chainId: Uint8Array, transfer: Transfer, signer: Signer): Promise<SignedTransfer> {
  return { ...transfer, signature: await signer.sign(buildSigningMessage(chainId, transfer)) };
}

/** A changed field or chain gives another id, which nobody has signed. Its expiry would say nothing about the payment. */
export async function verifyTransferSignature(chainId: Uint8Array, signed: SignedTransfer): Promise<void> {
  const key = equalBytes(signed.sender, TREASURY) ? ed25519.getPublicKey(TREASURY) : signed.sender;
  const isValid = await isValidSignature(key, buildSigningMessage(chainId, signed), signed.signature);
  requireCondition(isValid, "the sender has not signed the transfer for this chain");
}

/** Returns a transfer from before rules version 2. */
function buildNonceTransfer(fields: Pick<Transfer, "sender" | "recipient" | "amount">, nonce: number): Transfer {
  return { ...fields, nonce, paymentId: 0n, expiresAt: 0, maxFee: 0, reference: "" };
}

/** Parses the transfer of a proof file. */
export function parseTransfer(value: unknown): Transfer {
  const fields = parseObject("transfer", value, [...CURRENT_FIELDS, "nonce"]);
  const common = { sender: parseHash("sender", fields.sender), recipient: parseHash("recipient", fields.recipient), amount: parseInteger("amount", fields.amount) };
  if ("nonce" in fields) return buildNonceTransfer(common, parseInteger("nonce", parseObject("transfer", value, [...COMMON_FIELDS, "nonce"]).nonce));
  const paymentId = parseString("payment_id", fields.payment_id);
  requireCondition(/^(0|[1-9]\d{0,19})$/.test(paymentId), "payment_id is not a decimal string");
  requireCondition(fields.expires_at !== 0, "expires_at is 0 in a transfer without a nonce");
  return {
    ...common, paymentId: BigInt(paymentId), expiresAt: parseInteger("expires_at", fields.expires_at),
    maxFee: parseInteger("max_fee", fields.max_fee), reference: parseString("reference", fields.reference),
  };
}

/** Parses the transfer of a payment file. */
export function parseSignedTransfer(value: unknown): SignedTransfer {
  const { signature, ...fields } = parseObject("transfer", value, [...CURRENT_FIELDS, "signature"]);
  return { ...parseTransfer(fields), signature: parseHex("signature", signature, SIGNATURE_BYTES) };
}

/** The inverse of parseTransfer. */
export function formatTransfer({ sender, recipient, amount, paymentId, expiresAt, maxFee, reference, nonce }: Transfer): object {
  const common = { sender: bytesToHex(sender), recipient: bytesToHex(recipient), amount };
  return nonce === undefined ? { ...common, payment_id: String(paymentId), expires_at: expiresAt, max_fee: maxFee, reference } : { ...common, nonce };
}

export function summarizeTransfer(network: Network, transfer: Transfer, id = computeTransferId(network.chainId, transfer)): TransferSummary {
  return {
    id: bytesToHex(id), amount: transfer.amount, reference: transfer.reference,
    sender: formatAddress(network, transfer.sender), recipient: formatAddress(network, transfer.recipient),
  };
}
