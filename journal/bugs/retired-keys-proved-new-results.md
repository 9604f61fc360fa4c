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
