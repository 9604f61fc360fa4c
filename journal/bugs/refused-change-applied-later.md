# A change that was reported as refused applied later

**Found by** an independent test of governance. With one of four validators absent, a removal was submitted at an archive and then refused by a validator. It applied when the absent one returned.

**Cause.** A validator checked a client's change against the real activity, but pooled an observer's as if everyone were active. It never looked into its pool before a refusal, and the observer repeated the change for up to seven days.

**Fix.** A validator checks both by one function. An observer passes each submission on once and keeps it for at most 6 s. A node never refuses a change that it holds or votes for,
and validators send their pending changes to each one that connects, so a restart does not make one forget.

**Not chosen.** Never refusing for inactivity needs no such exchange, but every mistaken removal would then stay pending for a week, and no command withdraws one.

**What remains.** A validator that has accepted a change while it was cut off from all others passes it on when it returns. Its client was told that the change can take effect.

**Tests.** `TestRefusedChangeNeverApplies`, `TestPendingChangeIsRefusedByNoValidator`, `TestValidatorSendsItsPendingChangesToAConnectingPeerUntilTheyExpire`.

**Cost.** A program that submits at an observer must repeat the call until the change applies, as `governance submit` does.
