# A superseded process published its second signature in proofs and evidence

**Found by** a developer (a model), who read that the fence of [a superseded process](superseded-process-sends-units.md) covers no certificate.

**Symptom.** A paused validator resumes after its copy has taken over. It reads its buffered messages and signs a unit whose sequence the copy has used.
In 14 of 40 simulated pauses that unit completed a certificate, which clients, observers and peers can fetch. On real processes, `ListEvidence` of the original also returned both headers.
No honest node takes evidence from either, but a hostile validator can, and the key is then banned. No such ban was reproduced.

**Cause.** The process withheld only messages with units and evidence, and only from peers.

**Fix.** After a pause, a validator signs nothing until a third of the weight has confirmed its start. Its rounds wait up to 3 s for that, since a round without its unit can cost a timeout.
The core handles messages meanwhile, so it now also refuses to sign while it holds an unknown own unit that it has not reported. `ListEvidence` omits the own key until a checkpoint bans it.
The validator only signs later, so the safety argument is unaffected.

**Rejected.** Fencing checkpoints and certificates: the API and the catch-up server give out the same headers, and starting peers need checkpoints.

**Tests.** `TestResumedOriginalCertifiesNoConflictingHeader`, `TestPausedProcessHasNoSignerUntilAThirdConfirmsItsStart`, `TestSetSignerDoesNotOverrideAnUnreportedOwnUnit`, `TestListEvidenceOmitsTheOwnKeyBeforeItsBan`.

**Cost.** After a pause of 2 s, the first unit is signed after the round trip that it used to wait for in a queue. Slow disks lose nothing by it:
with 2.2 s per job, four simulated validators finalize 21 to 23 blocks in 300 s (before: 20 to 22), and with 3.2 s 10 to 12 (before: 3 to 6).

**What remains.** A unit that was signed after the copy and before the pause, and reached no peer, can still complete a certificate (`TestKnownIssueCutOffOriginalCertifiesAConflictingHeader`).
Counting an own unit only once a peer cites it would prevent that, but delay every certificate and era change that needs it. That was not built.
