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
Until a peer cites that unit, the original has the same inputs as in an execution in which it was delivered and no copy exists. The copy has the same as if the original had crashed before it signed.
So a fix must delay proofs in executions without any fault.

**Failed attempts.** Three variants put an own unit into a proof only once a peer has cited it.

| variant | result |
| --- | --- |
| All proofs | The conflict disappears. But a validator that completes a checkpoint leaves the era without citing the last units of its peers. Fault-free networks of two and three validators had leader timeouts, and three simulator tests failed. |
| All but checkpoints | The simulator's tests pass, but a checkpoint can still contain the unit. On three real validators with an `idle_round` of 5 s, 3 of 18 transfers at threshold 50 failed, and none without the change. The likely cause is that the citation waits for an idle round. |
| The same, with one more round before the chain idles | Again 3 of 18 failed. |
