# Starting at an anchor without the earlier transitions

## Problem

A step lists only the keys that changed, so an epoch's hash covers its validators only through all earlier steps. An anchored client therefore [read every transition](../bugs/transitions-filled-proof-files.md), and so did each proof file.

## Options

Only the last was built. The others fail by argument.

| Option | Result |
|---|---|
| Download the earlier steps without their certificates | The anchor's hash proves them. It saves a factor of 15 to 50 at 300 validators, but nothing for large changes, and the cost still grows with the chain's age. |
| List all keys in each step, from rules version 3 on | Existing anchors would suffice. But each transition grows by 10 KB, it helps no chain before the activation, and the `governance` commands of 0.5.0 recompute each step, so they would refuse the chain. |
| Cache the transitions beside the genesis | It helps no proof file and no new client. |
| **A fourth field in the anchor: the hash of the epoch's summary** | No change of the chain. An anchor of three fields behaves as before, and so does a node without summaries. |

## Choices

- The field is optional, and `governance list` prints it apart. At first the printed anchor had it, and [its files could not be kept](../bugs/anchored-file-outlived-its-anchor.md).
- The summary is the step from the genesis to the epoch, so it needs no second codec.
- A client that meets an earlier block fetches all transitions, and checks them as before. The summary of an earlier epoch would not do: the anchor does not cover the keys that were replaced since.
- A search by time first compares with the anchor's first block. Its bisection would otherwise always begin in an early epoch.
- A summary that does not match also leads to the whole download, since a later release may have further parameters.
- A file's verifier may have a later anchor than its writer, unless that has expired. It then applies the steps without their signatures, and compares the result.

## Cost

A file that starts at an anchor does not verify from the genesis or from an earlier anchor. Each page of transitions has one summary, of up to 11 KB at 300 validators.
