# An observer's metrics and status page misreported the validators

An independent tester of the operator's tools (a model) found the alerts. The page's faults were seen in a browser, with two of four validators killed.

| how it showed | cause | fix |
| --- | --- | --- |
| `BulrushFaultyWeightHigh` never fired. | Faulty and active weight came from the core, which an observer lacks. | They come from the evidence and the certificates. |
| `BulrushQuorumMarginLow` always fired, and healthy validators had the last round "none seen". | Only the latest certificate counted, which is pushed as soon as it has a quorum. | The signers of all certificates of the last 5 s count, including the heavier ones that follow. |
| Killed validators were live for 8 s. | They were in the latest certificate. | A validator whose dial has failed is `unknown`. |
| After a restart in a stall, the state was "fetching certified blocks", or ready for 5 s. | "Not current" came first, and the start counted as a new certificate. | An observer that holds all of its peers' blocks reports `no_quorum`. It still serves no reads before it is current. |
| "For 5s" never counted up. | The reason printed the limit. | It prints the duration. |

Tests: `TestObserverReportsActiveAndFaultyWeight`, `TestObserverThatRestartsInAStallReportsItsDuration`, `TestObserverShowsNoUnreachableValidatorAsLive`.
