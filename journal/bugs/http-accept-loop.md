# The HTTP accept loop

An independent tester of field conditions (a model) found two faults.

**4,000 closed connections blocked new TLS clients for 20 s.** The accept loop slept 5 ms per connection to pace handshakes, and the kernel's backlog is first in, first out.
It now accepts 4,096 a second, and the pacing applies after a ClientHello, with addresses taking turns. Closing an address's excess connections was rejected: a proxy without keep-alive would get resets instead of delays.
Test: `TestConnectionBurstDoesNotDelayAnotherAddress`.

**One `ENOBUFS` from `accept` ended the validator,** because `http.Server.Serve` retries only some errors. The listener now retries every error until it is closed. Test: `TestHTTPServiceSurvivesAnAcceptError`.

**Cost.** A flood can cause 4,096 accepts a second on each listener, whatever the number of processors. A faster flood still fills the backlog.
