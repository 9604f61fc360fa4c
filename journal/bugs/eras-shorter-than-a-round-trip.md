# Eras shorter than a round trip

**Symptom.** A test delayed every message to one validator by 300 ms, with eras of 170 ms, and required it to stay ready. Once, under the race detector, it began to catch up after 12 s and then never voted again.

**Cause.** A validator that has caught up starts in the middle of an era, and must fetch its units. That era is over before the response arrives, so it gets a checkpoint and catches up again.
Only an unbroken stream of proposals keeps such a validator in the live rounds. We infer that a pause of the process broke the stream, since a node holds messages for only one era ahead.

**Not fixed.** The node would have to hold the live messages of several eras while it catches up. With the defaults an era lasts at least 16 rounds, and 2 s unless it ends an epoch, so the case needs a very small `era_rounds`.

**Tests.** The old test depended on the machine never pausing. Its replacement runs in the simulator, checks the state every 100 ms instead of twice, and asserts that the eras are shorter than the delay.
It adds the delay only after the start, because the simulator delays both directions, and a start then meets the same bug. A second test restarts the validator, and is an expected failure.
