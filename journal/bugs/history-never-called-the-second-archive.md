# A history page never called the second archive

- **Found by** an independent tester of the clients (a model), on real processes.
- **Symptom.** A client listed two archives and 300 validators at 200 ms. If one archive omitted a deposit, 4 of 20 pollers lost it. If one was cut off, 7 of 20 got only empty pages.
- **Cause.** A page calls three nodes at a time, and ended 2 s after the first response, although most nodes had not been called.
- **Fix.** At that time it calls all remaining nodes at once, and the last call has 2 s too. In the rerun, 20 of 20 pollers got the deposit.
- **Other queries** keep their limit. Every node supports them, so they search for none.
- **Cost.** With fewer than three archives, each page calls every listed node. A silent node delays it by up to 4 s instead of 2 s.
- **Rejected.** Calling all nodes from the start would always select the three fastest archives, which liars can be.
- **Test.** `TestHistoryPageReachesEveryArchiveAmongManyValidators`, in virtual time.
