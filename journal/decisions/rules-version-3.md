# Rules version 3 without a new header layout

## Problem

Several fixes change validity, so they need a rules version. The version is in the flags of each block header, and the released clients refuse one above 2.
The Go client decodes every header that it lists, so `blocks`, `history` and deposit streams would all have stopped at the activation. Both clients also decode one in a summit proof with bans.
Version 3 changes nothing that they verify.

## Options

| option | result |
| --- | --- |
| Version 3 in the flags | Not built. Every client would have to be upgraded before the validators, for no gain. |
| No version in the block, only in the era's start | Not built. An archive executes stored blocks without their era's start. |
| The layout in the flags, and the rest of the version in the top byte of the height | Chosen. Released clients hash that byte and take the height from the commit. |
| The same bytes between nodes | Not built. An outdated node that missed the activation would decode the blocks, and could not report `upgrade_required`. So `Block.Append` keeps the version in the flags, and only the hashed header differs. |

The released TypeScript verifier also refuses the one header that activates version 3. Summit proofs of the following era therefore take no ban credit. With many bans, its clients wait one more round, for the certificate.

## Check

Eight validators of 0.5.0, one of them banned, and two archives were upgraded one at a time, under the load command of 0.5.0. All 4,000 transfers became final.
The version activated with the sixth of seven unbanned validators. The seventh, and an archive that had been stopped throughout, reported `upgrade_required` and caught up after their upgrades.
`blocks`, `history`, `statement`, `account`, `evidence`, `governance` and `transfer` of 0.5.0 then worked against the new nodes.
