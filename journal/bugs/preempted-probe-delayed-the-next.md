# One preempted request delayed the health probes for seconds

**Found by** CI: `TestMetricsListenerKeepsBusyConnections` failed once under the race detector, with an unexpected EOF after 18 s.

**Cause.** The scheduler charges a step its elapsed time, up to 200 ms. Probes on the metrics port have 25 ms a second.
So one step that lost its processor blocked `/healthz` and `/readyz` for 7 to 8 s. A probe has two steps, and the port's write timeout of 10 s includes their waits.
A probe that restarts an unresponsive node could thus restart a healthy one on a busy machine. The API port had the same defect with a larger budget.
CI's log does not prove that this closed the connection: the test also needed its first eight requests within the read timeout of 10 s.

**Fix.** A step of the status class is charged at most the burst of that class, which is one second of its budget.

**Tests.** `TestPreemptedProbeDoesNotDelayTheNext` shows a delay of 7 s without the fix, and none with it.
`TestMetricsListenerKeepsBusyConnections` sends the same 800 requests in simulated time, so that neither timeout depends on the machine, and now checks each status too.
It still fails with the stream count [that it was written for](../decisions/api-memory.md).
A first version had an empty handler. A second reader (a model) showed that it missed two mutations of the real route, so it now uses that route.
CI's failure itself did not recur in 14 runs of the old test with a starved core or frequent pauses.

**Cost.** A status step that really computes for longer than that burst is undercharged.
