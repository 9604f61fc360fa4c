# On a narrow link, a deposit stream stayed on the blocks

**Found by** an independent test of the clients. With 40 quiet addresses, a link of 2 Mbit/s and 3.6 Mbit/s of blocks, one restart of the archive left a Go stream 130 s behind after 250 s, and the lag kept growing. TypeScript recovered after 80 to 110 s.

**Cause.** [The race of the histories against the blocks](throttled-deposit-streams.md) assumed that neither slows the other. The blocks filled the link, so each later attempt of the histories timed out or was overtaken, and the blocks alone were slower than the chain.

**Fix.** Both clients track the lowest lag of a run of blocks that are over 5 s old. Once the lag is 5 s above it, the blocks pause for as long as it has grown, at most a minute. The running attempt of the histories, or a new one, then has the link alone. The pause ends with their failure.

A pause after every run was rejected: beside a slow archive, it would halve the speed of blocks that are catching up.

The first version also counted current blocks. An independent test of the clients showed that the old block after one stall of 7 s then paused a current stream for 13 to 47 s beside a slow archive. The first lagging page now only starts the measurement.

**Tests.** `TestStallDoesNotPauseTheBlocksOfACurrentDepositStream`, `TestBlocksThatLoseTimeLeaveTheLinkToTheHistories`, and their counterparts in `deposit-lag.test.ts`.

**Cost.** While the blocks are slower than the chain, a slow or lying archive can take up to half of their time.
