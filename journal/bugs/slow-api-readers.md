# A steady reader could not pass a full block

- **Found by** independent testers of the API and of field conditions (models).
- **Symptom.** At 1 Mbit/s every attempt to read a block of 4 MB was reset after 10 s.
- **Cause.** One timer covered the write of a whole message.
- **Fix.** The message is written in parts of 64 KiB, each with its own timeout. A second tester was still dropped on a fast link, because the kernel resumes a write only when a third of a 4 MB send buffer is free. API sockets now set `TCP_NOTSENT_LOWAT`.
- **Test.** `TestSteadyReaderOutlastsTheWriteTimeout`, in virtual time, and `TestHTTPSocketLimitsItsUnsentBytes`.
- **Cost.** A slow reader holds its response for longer. The limit of 24 MiB and its eviction rules still apply.
