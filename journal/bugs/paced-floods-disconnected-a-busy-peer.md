# Paced floods got a busy honest peer disconnected

**Found by** a review of the [flood guard](../decisions/packet-floods.md). Beside 99 validators that sent just their share, an honest one with 50 packets a second was disconnected after 0.5 s.

**Cause.** A peer with a small debt drew on the reserve for every packet, but was disconnected only at the full debt. So flooders emptied the reserve at no risk. The verdict then fell on whoever sent next.

**Partial fix.** Only packets beyond the full debt draw on the reserve, so flooders must exceed their share and risk a disconnection. A suspension is no longer renewed: that of a heavy leader, which always exceeds its share, never ended.

**Failed attempt.** The empty reserve suspended the peer that had drawn the most in the last ten minutes or so. An independent test of recovery showed that this is the heaviest honest leader, at every small validator at once. With two validators of 30% among 300, one flood of 5 s reduced the blocks per 20 s from 680 to 63, long after its end. The attempt was reverted. With a memory of one minute, an honest burst of 7 s outweighed each flooder.

**Tests.** `TestFloodersAtTheirShareDoNotGetABusyPeerDisconnected`, `TestEarlierPacketsOfAHeavyLeaderDoNotMakeItAFlooder` and `TestSuspensionOfAHeavyLeaderEnds`.

**Limit.** A node sees only counts, so it disconnects the peer whose packet finds the reserve empty. Two expected-failure tests show it, for paced and for new flooders.
