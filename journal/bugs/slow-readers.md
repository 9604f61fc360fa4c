# Peers that read slowly kept returning validators from catching up

**Found by** two independent testers, of Byzantine behavior and of the peer protocol (models), on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Four observers that read padding at 1 MiB/s left a returning validator without any block. | All classes shared one window of unsent bytes with strict priority, and one response to a slow reader filled it. | A quarter of the window is a reserve that observers, slow readers and, after 0.4 s, higher classes cannot fill. Observers together get at most half of a class that validators use too. | `TestHostileReadersLeaveAValidatorItsShare` |
| 52 peers that read nothing made a validator drop every large response to an honest peer. | A full send lane dropped from the largest queue. That trimmed each stalled queue to 473 KiB, so one new block was the largest. Refusals bypassed the scheduler and filled those queues. | Below 4 MiB, the lane drops from the queue with the largest product of size and age. A peer with a backlog gets no refusal. | `TestUnreadBacklogsDoNotEvictALargerNewMessage`, on both lanes |

The same window serves `ClassFetch`, so unit and payload fetches are covered too.

**Cost.** On a full uplink, each class and group can have one more response in transit than the window allowed before.
An honest peer that needs over 100 ms to acknowledge a response counts as slow, and gets its fair share of the window but not the reserve.

**Rejected.** Fair queueing by the time in the window: a hostile reader takes the window whenever the honest peer has no request queued.

## A distant peer counted as slow

An independent tester of client records (a model) showed that this cost was starvation. At a round trip of 150 ms, twelve slow readers kept a returning validator in `catching_up` and an archive out of service.
Their responses filled the window for 400 ms each, and a thirteenth of that rate is below the chain's.

A peer that acknowledges within 100 ms and two of its round trips now counts as distant. Slow readers cannot take its reserve, and it cannot take that of a prompt peer, since distance can be faked.
On real processes the validator now votes after 8 s, and the archive stays ready. `TestSlowReadersLeaveADistantPeerTheRateOfTheChain` fails without the fix.
The cost is one more response in transit on a full uplink. It needs Linux, whose kernel reports the round trip.

## Slow readers at the same distance

Slow readers that are about as far away, or pretend so, still shared the honest peer's part. Their responses leave the window after 400 ms, before they can count as slow.
Ranking readers by their speed would not help, since an attacker can read just as fast as the honest peer, and one window per round trip is too little for all.

A distant peer that has acknowledged its last response in time, and within those 400 ms, may now get the next one in an extension of three windows. Validators and observers have one each.
A slow read costs that credit, and only the ordinary window gives it back. So readers that alternate cannot fill the extension either.

**Tests.** `TestDistantSlowReadersLeaveADistantPeerTheRateOfTheChain`, `TestAlternatingReadersLeaveADistantPeerTheRateOfTheChain` and `TestExtensionBoundsTheUnsentBytesOfDistantPeers`. It was not run on real links.

**Cost.** Peers that fake a distance and read in time can keep 1.5 MiB more in transit per group. An unbounded exemption would have let them keep a queue of two such round trips on any uplink.

**What remains.** A peer that needs 400 ms or more to acknowledge a response gets no credit, and only its fair share (`TestKnownIssueSlowReadersStarveAPeerBeyondTheWindowDuration`).
A longer observation would admit slow readers that fake a longer distance.
