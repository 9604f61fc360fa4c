# `blocks` and `history` exited with 0 for a part of the range

**Found by** an independent tester of the clients (a model). `history --to H` lacked the payment at H in 15 of 20 runs without a fault. `blocks` ended at a cut-off node's height.

**Cause.** A last page did not say how far it reached, and the default of `--to` was the status of one random node in any state.

**Fix.** A page has `final_height`, and `history` continues until the pages cover `--to`. The default of `--to` comes from `Client.GetFinalHeight`: the highest
proved height, at the requested threshold, of up to 8 nodes that have just finalized further blocks. If there is none, the commands print what they can and fail.

**Tests.** `TestSuccessMeansTheWholeRange`, `TestFinalHeightIsTheHighestWithAProof`.

**Cost.** Without `--to`, both take about three more rounds, 2 s more if a node hangs, and exit with 1 in a stall.
