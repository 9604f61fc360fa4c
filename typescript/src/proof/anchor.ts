// The epochs of a proof file, from the genesis or from a trusted anchor. See "Proof format" in docs/api.md.
import { computeHash, concatBytes, decodeBytes, Domain, encodeUnsigned, encodeVarint, equalBytes, isZero, parseHash, requireCondition } from "../encoding.js";
import { type Epoch, MAX_THRESHOLD_PERCENT, type Network } from "../network.js";
import { addTransitions, readStep, splitTransition, VACANT_KEY } from "./epochs.js";

const ANCHOR_PATTERN = /^(\d{1,10}):((?!0{64})[0-9a-f]{64}):(\d{1,10})(?::([0-9a-f]{64}))?$/i;

interface Anchor {
  readonly epochIndex: number;
  readonly hash: Uint8Array;
  readonly confirmedAtMs: number;
  readonly summaryHash?: Uint8Array;
}

/** An epoch that only a matching summary hash makes trusted. */
type SummarizedEpoch = ReturnType<typeof readStep> & { readonly index: number; readonly hash: Uint8Array };

function parseAnchor(text: string): Anchor {
  const [, epoch, hash, seconds, summary] = ANCHOR_PATTERN.exec(text.trim()) ?? [];
  const isValid = Number(epoch) < 2 ** 32 && Number(seconds) < 2 ** 32;
  requireCondition(isValid, `anchor is ${JSON.stringify(text.slice(0, 100))}, expected EPOCH:HASH:UNIX_SECONDS[:SUMMARY_HASH]`);
  const summaryHash = summary === undefined ? new Uint8Array() : parseHash("anchor", summary);
  return { epochIndex: Number(epoch), hash: parseHash("anchor", hash), confirmedAtMs: 1000 * Number(seconds), summaryHash: isZero(summaryHash) ? undefined : summaryHash };
}

function decodeSummary(genesis: Epoch, summary: Uint8Array): SummarizedEpoch {
  return decodeBytes("epoch_summary", summary, (reader) => {
    const fields = { index: reader.readUnsigned(4), hash: reader.readHash(), lowestMinimumBalance: reader.readUnsigned(8) };
    return { ...readStep(reader, genesis), ...fields };
  });
}

function encodeSummary(genesis: Epoch, { index, hash, lowestMinimumBalance, bytesBeforeValidators, validators }: SummarizedEpoch): Uint8Array {
  const members = validators.map(({ key, weight }, keyIndex) => (
    concatBytes(equalBytes(key, genesis.validators[keyIndex]?.key ?? VACANT_KEY) ? Uint8Array.of(0) : Uint8Array.of(1, ...key), encodeVarint(weight))));
  return concatBytes(encodeUnsigned(4, index), hash, encodeUnsigned(8, lowestMinimumBalance), bytesBeforeValidators, encodeVarint(members.length), ...members, encodeVarint(0));
}

/** summary is of the anchor's epoch or an earlier one, and transitions follow it. The anchor proves those up to its epoch, so their signatures do not matter. */
async function deriveFromSummary(trusted: Network, anchor: Anchor, summary: Uint8Array, transitions: Uint8Array[]): Promise<Network> {
  const { chainId, epochs: [genesis] } = trusted;
  let epoch = decodeSummary(genesis, summary);
  const [firstIndex, skippedCount] = [epoch.index, Math.max(0, anchor.epochIndex - epoch.index)];
  for (const transition of transitions.slice(0, skippedCount)) {
    const [previous, [step]] = [epoch, splitTransition(transition)];
    epoch = { ...decodeBytes("step", step, (reader) => readStep(reader, previous)), index: previous.index + 1, hash: computeHash(Domain.epoch, chainId, previous.hash, step) };
  }
  const isAnchor = epoch.index > 0 && epoch.index === anchor.epochIndex && equalBytes(epoch.hash, anchor.hash)
    && anchor.summaryHash && equalBytes(computeHash(Domain.epochSummary, chainId, encodeSummary(genesis, epoch)), anchor.summaryHash);
  requireCondition(isAnchor, "the epoch summary does not match the anchor: it needs an anchor with its summary hash, "
    + `of epoch ${firstIndex} or a later one up to the proof's, but the anchor is of epoch ${anchor.epochIndex}`);
  const first = { ...epoch, thresholdLimit: MAX_THRESHOLD_PERCENT, transition: new Uint8Array() };
  const network: Network = { ...trusted, firstEpochIndex: epoch.index, epochs: [genesis, ...Array<Epoch>(epoch.index - 1).fill(genesis), first] };
  await addTransitions(network, epoch.index + 1, transitions.slice(skippedCount));
  // The epochs that the caller already knows must not be left for a branch of retired keys.
  const forkIndex = trusted.epochs.findIndex(({ hash }, index) => index >= epoch.index && !equalBytes(hash, network.epochs[index]?.hash ?? hash));
  requireCondition(forkIndex < 0, `the proof file has another epoch ${forkIndex} than the network`);
  await addTransitions(network, network.epochs.length, trusted.epochs.slice(network.epochs.length).map(({ transition }) => transition));
  return network;
}

/** Thresholds refer to the validators of the anchor and the later ones. */
async function deriveFromGenesis(trusted: Network, anchor: Anchor, transitions: Uint8Array[]): Promise<Network> {
  const network: Network = { ...trusted, epochs: [...trusted.epochs] };
  await addTransitions(network, 1, transitions.slice(0, anchor.epochIndex));
  const { epochs } = network;
  requireCondition(anchor.epochIndex < epochs.length, `the transition to epoch ${anchor.epochIndex}, which is that of the anchor, is missing`);
  requireCondition(equalBytes(epochs[anchor.epochIndex]!.hash, anchor.hash), `epoch ${anchor.epochIndex} has another hash than the anchor`);
  for (let index = 1; index <= anchor.epochIndex; index++) epochs[index] = { ...epochs[index]!, thresholdLimit: MAX_THRESHOLD_PERCENT };
  await addTransitions(network, anchor.epochIndex + 1, transitions.slice(anchor.epochIndex));
  return network;
}

/**
 * Returns a copy of trusted with the epochs of a proof file, whose summary may be empty. Without anchorText, the anchor is the genesis.
 * Retired keys may have signed the file's transitions, so those must not reach a client or the check of another file.
 */
export async function deriveFileNetwork(trusted: Network, anchorText: string | undefined, summary: Uint8Array, transitions: Uint8Array[]): Promise<Network> {
  const anchor: Anchor = anchorText ? parseAnchor(anchorText) : { epochIndex: 0, hash: trusted.epochs[0].hash, confirmedAtMs: Infinity };
  // A file that starts at the anchor's own epoch may have no other root of trust, so only it is exempt from the trust period. deriveFromSummary checks the summary hash.
  const startsAtAnchor = anchor.summaryHash !== undefined && summary.length > 0 && decodeSummary(trusted.epochs[0], summary).index === anchor.epochIndex;
  requireCondition(startsAtAnchor || Date.now() <= anchor.confirmedAtMs + trusted.trustPeriodMs,
    `the anchor has expired: it was last confirmed over the trust period of ${trusted.trustPeriodMs / 1000} s ago`);
  return summary.length > 0 ? deriveFromSummary(trusted, anchor, summary, transitions) : deriveFromGenesis(trusted, anchor, transitions);
}
