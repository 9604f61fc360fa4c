# Paced floods got a busy honest peer disconnected

**Found by** a review of the [flood guard](../decisions/packet-floods.md). Beside 99 validators that sent just their share, an honest one with 50 packets a second was disconnected after 0.5 s.

**Cause.** A peer with a small debt drew on the reserve for every packet, but was disconnected only at the full debt. So flooders emptied the reserve at no risk. The verdict then fell on whoever sent next.

**Fix.** Only packets beyond the full debt draw on the reserve. When it is empty, the peer that has drawn the most in the last ten minutes or so loses its access, whoever has sent the packet.

**Failed options.** Returning that peer's draws to the reserve let 11 of 98 flooders stay instead of 10. With a memory of one minute, an honest burst of 7 s outweighed each flooder.

**Test.** `TestPacedFloodersDoNotGetABusyPeerDisconnected`.

**Limit.** A node sees only counts. Flooders that begin just before an honest peer's burst have each drawn less than it, and together can still empty the reserve.
In `TestKnownIssueNewFloodersGetABusyPeerDisconnected`, 99 of them start 2 s earlier, and the honest peer is disconnected after 2.5 s.
