# Eras shorter than a round trip

**Symptom.** A test delayed every message to one validator by 300 ms, with eras of 170 ms, and required it to stay ready. Once, under the race detector, it began to catch up after 12 s and then never voted again.

**Cause.** A validator that has caught up starts in the middle of an era, and must fetch its units. That era is over before the response arrives, so it gets a checkpoint and catches up again.
Only an unbroken stream of proposals keeps such a validator in the live rounds. We infer that a pause of the process broke the stream, since a node holds messages for only one era ahead.

**Fix.** The client measures the mean duration of eight or more eras by the times of their last blocks. While that is below its round trip, the validator follows certified blocks in the state `observing`, and serves clients.
It joins once the round trip or the eras allow it, or once the chain stops. Holding the live messages of several eras would have let it sign, but each of its units would arrive after its era.

With eras of 185 ms, the earlier code joined over round trips of 120 and 160 ms, and never over 200 ms. So a first limit of 1.5 round trips, which kept the first two from voting, was too high.

**Cost.** If the chain needs that validator, it joins about 5 s later than before.

**Tests.** The old test depended on the machine never pausing. Its replacement runs in the simulator, checks the state every 100 ms instead of twice, and asserts that the eras are shorter than the delay.
`TestValidatorThatReturnsToErasShorterThanItsRoundTripServesClients` restarts the validator, and `TestValidatorThatObservesShortErasVotesAgain` covers both ways back.
