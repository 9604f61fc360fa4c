# Retired keys could prove a result for a new transfer

## Problem

A verifier that knew a transition refused the old set at later heights and eras, but not at later *times*. With the leaked keys of a retired quorum, a node could sign a commit
at an old height that ordered, or sealed, a transfer made today. A client accepted it even from a later anchor, and a false `expired` permits paying again.
Such a commit with the current time also renewed the client's trust period.

It was found by asking what an anchor should exclude, and then trying each field of a commit that the verifier did not compare with the transition.

## Fix

Three comparisons, each of which the test `TestRetiredKeysProveNoResultOfALaterTransfer` needs:

1. A commit of an ended epoch has at most the time of that epoch's last block, which the transition states.
2. Times do not fall along a commit chain.
3. A block that orders a transfer is not before its window, and one that seals it is not before its expiry.

All follow from the rules of validity, so no honest proof changes. Retired keys can still forge a receipt that is dated within their own epoch.

## A second attempt

An independent check asked which values reach a caller *without* being fields of the commit, and which commits a result needs besides its own. It found these further ways, against a client that knew the transition.

| forgery | clients | fix | test in Go |
| --- | --- | --- | --- |
| A commit at an old height names a snapshot whose summary states today's time and any height. The TypeScript client preferred that balance to those of honest nodes. Go accepted it from a sole node and in a balance file. | both | A summary is no later than its commit. | `TestRetiredKeysProveNoLaterState` |
| An old state with today's entry count, so that no deposit seems to lie between the two | both | A stream filters blocks instead of counting from an epoch that ended before its start and over a trust period ago. | `TestRetiredKeysHideNoLaterDeposit` |
| `lookup`, and a proof file without `transfer`, have only the id, so no window was checked. | Go | A result in an ended epoch needs the transfer's fields. | `TestRetiredKeysProveNoLookupOfALaterTransfer` |
| Replayed certificates with advancing times make the client sign a transfer whose window is in the retired epoch. | both | Such a time is not recent. | `TestTimeNearARetiredEpochIsNotRecent` |
| A hostile node says at once that there is no transition. That starts the straggler timeout, which ends the honest node's download after a few pages, in a retired epoch. | both | The nodes advance one page at a time. | `TestExpiredClientFollowsEveryPageOfTransitions` |

`typescript/test/retired-keys.test.ts` builds its own forgeries. Four of its seven tests failed before these fixes.

Histories, statements and past balances have no such fallback. They prefer an earlier state from after the retirement, so one honest archive suffices (`TestOneHonestArchiveDisprovesTheEarlierStateOfRetiredKeys`).

**What remains.** Without such an archive, or for a range that starts in the retired epoch or up to a day after it, they count from an old state, and a forged old entry can fill a count as well as a forged state can. No option was cheap:

- Linking the earlier commit to the new epoch by hashes takes up to a day of headers, since archives keep one state a day. That exceeds the 400,000 commits of a proof file.
- Filtering blocks takes about 90 minutes per day, and one hostile archive could force it.
- Refusing such states would fail honest reads at every archive that joined after the start of the range. It would not protect a history from height 1 either.

A [third attempt](retired-keys-forged-histories.md) has since fixed most of that.
