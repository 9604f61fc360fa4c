# An outage counted as a link that is too slow

An independent tester of recovery (a model) dropped a validator's packets twice for 7 s. It then signed nothing for 19 s and blamed its unlimited link.

A poll that was open during the outage gave a lag above the limit. That counted as a failed trial, and again 3 ms later, when a checkpoint started the catch-up. Two failures postpone the join.

One lag now counts once. A lag that follows 3 s without any message from a validator does not count, because a full link still delivers some. That also covers a paused process.

Test: `TestShortOutagesAreNoFailedTrials`.
