# A validator with a fast clock served nothing for 30 s after a loss of data

**Found by** `historycheck -scenario random-with-clocks` (seed 50105): a validator whose clock was 15 s fast started on a copied home and stayed `catching_up` until `maxReportDelay` had passed. It gave no wrong response.

**Cause.** A circular wait. After a loss of data, a validator reports no heights until it is fresh and has fetched the heavier certificates. With a fast clock, every block looks old,
so only a renewal of the read index makes it fresh, and the read index compared the statements with the reported height.

**Fix.** While reports are delayed, the read index uses the durable height, and advances the confirmed time without confirming a read.
Fetching the certificates before the node is fresh was rejected, because the fetch of a disconnected node would time out and its thresholds would fall.

**Tests.** `TestValidatorWithAFastClockServesSoonAfterALossOfData`, `TestUnreportedHeightConfirmsATimeButNoRead`.
