# The health check failed on nodes that a restart cannot help

| found by | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| An independent tester of deployments (a model) | During the first start with 10 million accounts, `/healthz` and SIGTERM got no response for 8 s. | The metrics port was bound but not served, and the start took no context. | The port is served at once. A shutdown interrupts the reading of the accounts and the replay of blocks. | `TestHealthCheckSucceedsWhileTheStoresOpen`, `TestShutdownInterruptsTheCreationOfTheLedgerAndTheReplay` |
| An independent tester of client histories (a model) | One probe arrived during a sync of 2 s. The next, 32 s later, failed on a healthy node. | The loop dropped a request for a snapshot during a slow job, and the request's age counted as its silence. | The request waits for the end of the job. | `TestSnapshotRequestOutlastsASlowJob` |

A shutdown still waits for the address index of a new ledger, and for a ledger's migration.
