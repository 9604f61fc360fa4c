# On a narrow link, a deposit stream stayed on the blocks

**Found by** an independent test of the clients. With 40 quiet addresses, a link of 2 Mbit/s and 3.6 Mbit/s of blocks, one restart of the archive left a Go stream 130 s behind after 250 s, and the lag kept growing. TypeScript recovered after 80 to 110 s.

**Cause.** [The race of the histories against the blocks](throttled-deposit-streams.md) assumed that neither slows the other. The blocks filled the link, so each later attempt of the histories timed out or was overtaken, and the blocks alone were slower than the chain.

**Fix.** Both clients track the lowest lag of a run of blocks. Once the lag is 5 s above it, the blocks pause for as long as it has grown, at most a minute. The running attempt of the histories, or a new one, then has the link alone. The pause ends with their failure.

A pause after every run was rejected: beside a slow archive, it would halve the speed of blocks that are catching up.

**Tests.** `TestBlocksThatLoseTimeLeaveTheLinkToTheHistories`, and "blocks that lose time leave the link to the histories" in `deposit-lag.test.ts`. In the original case, both clients are current again within 10 s of the restart.

**Cost.** While the blocks are slower than the chain, a slow or lying archive can take up to half of their time.
