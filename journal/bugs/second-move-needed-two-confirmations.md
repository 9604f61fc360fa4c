# A second move of a waiting home needed two confirmations

**Found by** an independent tester of signing (a model), on real processes, in 4 of 4 runs. It is a regression of [the wait under a canceled id](restart-of-a-waiting-moved-home.md).

**Symptom.** A heavy home that waited for an absent validator was moved again. It still waited after `confirm-moved-home`, until a second one.

**Cause.** A canceled start does not record the identity of its files, so the start after the confirmation counted as a new move.

**Fix.** A canceled takeover records it.

**Test.** `TestOneConfirmationEndsTheWaitAfterASecondMove`.
