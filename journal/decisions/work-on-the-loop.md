# Requests for old payloads made the loop wait for the disk

**Found by** an independent tester of Byzantine behavior (a model), on real processes.

**Symptom.** One validator sent 3 KB/s of requests for the payloads of 18 old segments in turn. The network fell from 36 blocks a second to 1.

**Cause.** `findPayload` read the block store on the loop. Each request missed the cache of 16 segment indexes and rebuilt one, with a read per block, and none of that was charged.

**Fix.** The loop serves only payloads in memory, which now include those of the last 8 executed blocks, up to 2 MiB. The catch-up server's goroutine reads all others, in the class `stored_payload`.
That class is charged, index reads included, to the peer's budget for fetches.

Every other kind of message was then read for work on the loop:

| work that a peer causes | result |
| --- | --- |
| Payloads attached to a unit response | They were read from the disk too. Now only from memory. |
| Queued responses | One step built all of them. Now at most 32 of a class, or 4 MiB of cost. |
| Early proposals | One step decoded up to 8 MiB again. Now it stops after 256 KiB of bundles. |
| A heavier certificate for an observer | Any valid one made the loop read its block and sync. Now only one that raises a certified height. |
| A poll of the catch-up server | It is off the loop, but read a whole block without a charge. That now costs an eighth of its size. |
| An observer's forward | [Moved off the loop](../bugs/observer-forwards.md). |
| Units, evidence, endorsements, checkpoints, start-up responses, shards | Their signatures were already charged to the work budget before the check. |
| Catch-up responses, pushes and ban responses | A signature is checked only if it proves something new, and a wrong one disconnects. Execution stops after 256 KiB. |
| `Store.Prepend`, `collectEvidence` | They stay on the loop. The first writes one verified response that the node has requested, and the second reads blocks that it has just executed. No peer can repeat either. |

**Tests.** `TestStoredPayloadIsReadOffTheLoopAndChargedForItsIndex`, `TestOneStepDecodesFewEarlyProposals`, `TestRecentPayloadsAreBounded`,
`TestCertificateThatProvesNothingNewCausesNoDiskAccess`, `TestPollIsChargedForTheBlockThatItReads`. The behavior `old_payload_requests` is in the `attacks` suite.

**Cost.** Up to 2 MiB of memory.
