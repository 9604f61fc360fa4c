# Over two sites, clients and observers did not reach 50%

**Found by** an independent tester of recovery (a model). With five validators on one site and two at 120 ms, validators reported 66%, but payments at 50% timed out and an observer at 50% stalled.

**Causes.**

1. A tally closed two heights below the latest certificate, before the distant units arrived.
2. A late validator finalizes several blocks at once, so it names other blocks than the rest.
3. Catch-up gives an observer only the first certificate of a block.
4. The store had usually kept a lighter certificate before the heavy one existed.

**Fix.** Every validator names each 16th height in a unit, and those tallies stay open for 256 heights. A node without a DAG requests the certificate that raises
a lagging threshold the most. The store keeps one certificate of each threshold per 1,024 blocks.

A unit may name any ancestor of a block whose summit it cites, since that summit holds for the ancestor too. No rule of validity changes, and the safety argument stands.

**Tests.** `TestDistantValidatorsAddTheirWeightToCertificates` fails without any one of the first three fixes. Longer tallies alone passed its first version, which had steady delays;
with pauses they did not. Also `TestObserverTakesOnlyRequestedAndValidCertificatesOfItsOwnBlocks` and `TestLateCertificateOfAHigherThresholdIsStored`.

**Cost.** When finality jumps over a 16th height, the certificate of the later block takes one more round. An observer receives up to two more certificates a second.

## Validators reported thresholds that nobody could prove

**Found by** the developer of the fix above (a model). With one of four validators banned, the others reported 66%, but certificates had 41%.

**Cause.** Summits count banned weight, and can include the last units of a validator that stops before it names the block. A report above 33% needed only a proof of 33%.

**Fix.** Above 33%, a report takes a logged certificate of its threshold. That only withholds reports, so the safety argument is unchanged.
A summit proof does not suffice, since observers and readers of blocks use none.

**Tests.** `TestObserverReachesEveryThresholdThatAValidatorReports`; every simulator run now checks each report.

**Cost.** A threshold above 33% is reported a round later, or up to 16 blocks later if it needs distant validators. Thresholds above the signing weight minus a third are no longer reached with banned validators,
even those that a summit proof would show. Heights that an earlier version reported stay reported.

**Not built.** Ban credit in certificates is sound: the signers that two conflicting proofs share are not among the banned. It would restore those thresholds,
but needs new formats in the store, the peer protocol and every client, and does not cover the last units.
