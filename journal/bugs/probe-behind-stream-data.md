# A datagram test waited for a probe that was never sent

- **Found by** CI on a saturated machine. It failed in about one run of 300 there, also in ec101492.
- **Cause.** The test sent one message to cause a probe. A message that is queued behind the connection's first stream data causes none; the next one does. My first guess, a probe that another socket of the same port took, was wrong: the sender's sequence was still 0.
- **Fix.** `confirmDatagramPath` sends messages until one has caused a probe. 3,600 runs of the three tests then passed under load.
