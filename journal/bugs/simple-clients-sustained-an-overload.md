# Simple clients sustained an overload

**Found by** a run of `burst-random-entry` on 300 validators. It ordered 9,700 of 15,000 transfers a second, and 5,000/s half a minute after the burst, with 4.7 million resends.

**Cause.** [Late transfers](late-transfers-sustained-an-overload.md) made the overload last. It began because one packet per transfer takes the machines beyond their capacity.
Each refusal then read two accounts and had its own response, each resend searched the index, and validators that lagged by seconds kept accepting transfers, which timed out.

**Fix.** Refusals and resends are cheaper and share messages, and a lagging validator [sends new transfers elsewhere](../decisions/simple-clients.md).

**Test.** `TestResultsOfAnOverloadShareMessages`, `TestFullPoolRefusesBeforeItReadsAnAccount`, `TestResendOfALatestBlockReadsNoFile`, `TestLaggingValidatorRefusesOnlyNewTransfers` and `TestOnlyADelayedValidatorEstimatesALag`.

**Cost.** On a stream, a refusal or the result of a resend can come 250 ms later. A client whose only node lags needs two retries in each 30 s. A full pool reports `overloaded` before a lack of funds.
