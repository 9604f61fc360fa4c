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

**Open.** A validator's own threshold can still exceed every proof: its summits count banned weight, which certificates do not, and can include the last units
of a validator that stops before it names the block. Limiting reports to proved thresholds would hide that, but take the higher thresholds from callers who trust their node.
`TestKnownIssueCertificatesDoNotCountBannedWeight` shows the first case.
