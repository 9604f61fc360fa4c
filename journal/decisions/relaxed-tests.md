# Tests that had been relaxed, and what became of them

A review of the test changes of 0.5.0 listed those that could hide a bug.

## Notes of `historycheck`

A note fails no run. After a loss of data, every retraction was a note unless the node was ready and the threshold was 33%. That hid [two false responses](../bugs/lost-height-behind-a-limiting-change.md) in a sweep of seed 31.
Now such a response fails the run unless it is true. So does an archive that denies a block which it has served before and serves again.

| remaining note | why the response is true |
| --- | --- |
| `unavailable`, or `unknown` for a resend | Neither states anything about the transfer. |
| A final transfer is `refused` with `catching_up` or `no_quorum` after a loss of data | The reason describes the node. `refused` is retryable and concerns only that attempt. Any other reason fails the run. |
| A lower threshold after a loss of data | A threshold is a lower bound, and only the lost disk recorded the earlier one. |
| `threshold_unreachable` after a loss of data, for a block after the change | The checker verifies the lighter transition that the node has fetched. |
| A lower `final_height` with `is_stale` after a loss of data | The flag says that the height may be old. |
| No certificate above 33%, a late final transfer, disk use above the cap | These are delays and a known issue, not false statements. |

Two failures of that sweep were the checker's. It did not know that `threshold_unreachable` is not retryable. In `rebuild-of-majority`, a block became final between the reading of the chain and the deletion of its three copies; the scenario now cuts all links first.

With seed 32, `validator-changes` waited for a wiped validator whose own threshold a change had made unreachable. It signed, but reported `catching_up`, since any other state would retract its `finalized_height`. The wait now accepts that one reason. A node may also refuse an accepted transfer with `catching_up` just after a change of its role, as it may after a restart.

`slow-link` and `narrow-link` are unchanged and fail. The latter shows the known issue of a return on under 1.75 times the live traffic.
The 2,000 kbit/s of `slow-link` were at most 1.05 times that traffic, so in two of three runs the validator stayed 100 to 500 blocks behind and reported `catching_up`. In the third it served after 66 s, beside a run of 0.5.0 that never did. That is a [known issue of its own](narrow-links.md#not-fixed).

## Repaired

| test | now |
| --- | --- |
| The testbed expected no evidence against a reinstated group. | It requires one record per retired key, except at a node that has lost data. |
| `TestEntriesBecomeFinalOverSparseLinks` did not limit the time out of service at era changes. | At most 3 s of 20. A line of ten takes 1.8 to 2.1 s, a ring 0.1 s. |
| The membership test repeated a command after any `no_active_quorum`, and took a timeout for a refusal. | Both only on a busy machine. Four runs needed neither. |
| The load generator waits unsigned for capacity, so no failover scenario offers a flood of expired transfers. | `TestFloodOfExpiredTransfersAfterAFailoverIsSettledBesideNewPayments` resends 10,000 to real nodes. No scenario does so at full size. |
| The delay in `TestValidatorWhoseUnitsArriveAfterTheirEraIsReady` begins after the start. | `TestValidatorThatReturnsToErasShorterThanItsRoundTripServesClients` covers a start under that delay. |
| Three API floods and the upgrade's withheld block had left the known issues without a fix. | They have rows and expected-failure tests again. |

## Unchanged

| test | reason |
| --- | --- |
| `TestLimit…`: two disk images, a withheld unit, lost signing state, a lower threshold and fast clocks | In each, the node lacks the information for any other behavior ([threat model](../../docs/threat-model.md#limits)). They run with all other tests. |
| No test has the `attacks` seeds that miss 10 s at 300 validators. | `TestLongKnownIssuePrivateProposalsDelayTheResumption` shows their mechanism at 60 validators, and CI has no time for more runs at 300. Seed 94000005 still fails. |
| Bubbles have one processor under the race detector. | The [cause](../bugs/due-timers-in-synctest.md) was read in the runtime's source, and its first form reproduced. The detector follows happens-before edges, and the tests without it use all processors. |
| Four workloads of `promisecheck` have a second archive that loses nothing. | With one, successive wipes delete every copy of a block, which no program can restore. The manual advises two. |
