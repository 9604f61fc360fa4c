# No archive proved an expiry near the boundary of two ranges

**Found by** independent tests of the operator's tools and of the clients. After the documented split of an archive, `resolve` ended with `pruned` for a payment whose window spanned the boundary, so it could never be signed again.

**Cause.** A seal was rebuilt from the blocks of its window on one node. The upper archive kept nothing below its first height, and the lower one a fixed 2,048 blocks above its last.

**Fix.** An archive keeps and fetches the blocks below its range, down to the first one that precedes the window of the range's first seal. It finds that block by the times in the commits, so the block rate and the window do not matter.
[Stored seals](../decisions/stored-seals.md) alone would not do: an archive that fetches its range has executed none of it, and the archives that are split already have stored none. Those now fetch the margin from the lower archive.

`/readyz/archive` [waits for the margin](archive-was-ready-without-its-proofs.md).

**Cost.** One window of blocks per archive, and up to twice that in the first fetch. If no source has them, the archive keeps asking.

**Test.** `TestArchiveOfARangeProvesEverySealOfItsRange`, for a narrowed and a new archive, with a window of 2,500 blocks.
