# Nodes named the wrong validators in an outage

**Found by** an independent test of the status page. With four of ten validators stopped, an archive's `status` named six as missing, and one behind an upstream all ten. `bulrush validators` showed all ten as active at every node.

**Cause.** An observer connects to four validators, and without a recent certificate it took all others for unreachable. Activity is measured in rounds, which a stall stops.

**Fix.** Such an observer names only the validators that do not respond, or whose dial has failed since its last final block. A second test found that it had counted the dial errors of an earlier outage. A refusal by a busy validator does not count either. While a node reaches no quorum, it lists only validators that it reaches as active, so an observer then shows at most its four.
An observer still reports the last certificates' signers for the few seconds until it notices the outage.

**Tests.** `TestOutageNamesNoStoppedValidatorAsActiveAndNoRunningOneAsMissing`, `TestObserverIgnoresDialErrorsFromBeforeItsLastFinalBlock`.
