# Journal

Each entry describes the code as it was when the entry was written. The [manual](../README.md#documentation) describes it today.

## Decisions and measurements

- [Where the time goes](decisions/where-the-time-goes.md)
- [Proving an account without the blocks since the snapshot](decisions/account-proofs.md)
- [The account store](decisions/account-store.md)
- [Failed attempt: acknowledgments before each unit](decisions/acknowledged-units.md)
- [The prefix of an address](decisions/address-prefix.md)
- [Collection by the leader, or through aggregators](decisions/aggregation.md)
- [One budget for the API](decisions/api-budget.md)
- [Memory that no API limit counted](decisions/api-memory.md)
- [The change of an era](decisions/era-handover.md)
- [Following the validator set in a running node](decisions/epochs.md)
- [Signed changes, and verifiers that follow them](decisions/governance.md)
- [The AVX2 verifier](decisions/avx2-verifier.md)
- [Nodes could falsify a balance or omit history](decisions/balances-without-a-proof.md)
- [2bb55a1 is the baseline](decisions/baseline.md)
- [Old block files are migrated once, before the store opens](decisions/block-migration.md)
- [Block time](decisions/block-time.md)
- [Paying a CSV file, and load tests of a running network](decisions/bulk-payments.md)
- [Full, half-aggregated or BLS signatures in bundles](decisions/bundle-signatures.md)
- [Catch-up by subscription](decisions/catch-up-subscription.md)
- [Catch-up and the block store](decisions/catch-up.md)
- [The testbed's checker excused too much](decisions/checker-exemptions.md)
- [Commands and errors that broke their documentation](decisions/client-contracts.md)
- [A client that trusts no node](decisions/client-proofs.md)
- [The client's share of the tail](decisions/client-tail.md)
- [The client without nonces](decisions/client-size.md)
- [Closed inbound ports can interrupt finality](decisions/closed-inbound-ports.md)
- [The coded broadcast format](decisions/coded-broadcast.md)
- [Shared bodies and columns](decisions/columns.md)
- [Congestion collapse](decisions/congestion.md)
- [Connection load](decisions/connection-load.md)
- [Events in, effects out, and what may leave the loop](decisions/core-effects.md)
- [Deposit streams, statements and the TypeScript package](decisions/deposits-and-statements.md)
- [Two counts prove a history](decisions/counted-histories.md)
- [CPU time per round](decisions/cpu-per-round.md)
- [The lock did not protect the data](decisions/data-lock.md)
- [The cost of a validator on slow machines](decisions/slow-machine-cost.md)
- [What the slow machines showed](decisions/slow-machine-results.md)
- [One spare shard, and requests for the missing ones](decisions/shard-repair.md)
- [Datagrams for the messages of a round](decisions/datagrams.md)
- [The national scenario on 287 machines](decisions/national-run.md)
- [Why the national burst collapsed](decisions/national-collapse.md)
- [When a node records evidence](decisions/deferred-evidence.md)
- [Disk use passed the cap](decisions/disk-cap.md)
- [Shard counts and relays](decisions/dissemination.md)
- [Distant validators, and a thousand](decisions/distance.md)
- [Top-ups, provisional results and early proofs](decisions/earlier-results.md)
- [Choosing entry nodes](decisions/entry-nodes.md)
- [Proofs of expiry](decisions/expiry-proofs.md)
- [An export retires its home, and each genesis is unique](decisions/export-and-genesis.md)
- [The fixed cost of a round](decisions/fixed-round-cost.md)
- [One requester and one send scheduler](decisions/flow-control.md)
- [Fork admission under attack](decisions/fork-admission.md)
- [Exporting a halted network into a new genesis](decisions/genesis-export.md)
- [Wrong balances, dropped rows and octal numbers in a genesis](decisions/genesis-input.md)
- [The health check failed on nodes that a restart cannot help](decisions/health-checks.md)
- [What the testbed records, and what the checker can conclude](decisions/history-checker.md)
- [Incomplete frames blocked the connections of honest validators](decisions/incomplete-frames.md)
- [An independent check of the promises](decisions/independent-check.md)
- [The promises of 0.5.0, and the check of each](decisions/promise-check.md)
- [A check of the installation, the upgrade and the manual](decisions/release-check.md)
- [The initial design and the measurements behind it](decisions/initial-design.md)
- [An observer of lagging validators was ready](decisions/lagging-peers.md)
- [The tail of the latency](decisions/latency-tail.md)
- [Stalled leaders](decisions/stalled-leaders.md)
- [Leader scoring](decisions/leader-scoring.md)
- [Leases in blocks](decisions/leases-in-blocks.md)
- [A state that exceeds the memory](decisions/large-state.md)
- [An even and lower cost per block](decisions/ledger-cost.md)
- [Four assumptions about libraries and system calls](decisions/library-assumptions.md)
- [Link faults in the testbed](decisions/link-faults.md)
- [Forwarding and block space](decisions/mempool.md)
- [One collection for the tips of all validators](decisions/merged-tips.md)
- [What a message costs, and the broadcast that follows from it](decisions/message-cost.md)
- [Validators on narrow links did not vote, or kept returning to `catching_up`](decisions/narrow-links.md)
- [What the redesign gained on real machines](decisions/network-results.md)
- [A few observers took the read limit and all slots](decisions/observer-shares.md)
- [A URL is not a node](decisions/one-call-per-read.md)
- [Overload control by time](decisions/overload-control.md)
- [One pacemaker](decisions/pacemaker.md)
- [Floods of small packets](decisions/packet-floods.md)
- [Payloads in parts, ahead of their proposals](decisions/payload-parts.md)
- [Equal payments got each other's results](decisions/payment-attribution.md)
- [Holding 200,000 transfers a second](decisions/peak-rate.md)
- [The peer send path](decisions/peer-send-path.md)
- [Three ways around the pool's limits](decisions/pool-limits.md)
- [The pool without nonces](decisions/pool-without-nonces.md)
- [The portable verifier](decisions/portable-verifier.md)
- [Refusals and nonces that a caller can act on](decisions/refusals.md)
- [Second reading of the tests that bug fixes replaced](decisions/replaced-tests.md)
- [Observers behind observers, and archives of height ranges](decisions/readers-and-history.md)
- [The replay set](decisions/replay-set.md)
- [Results before rules version 2](decisions/results-with-nonces.md)
- [Resumption after a heal](decisions/resumption.md)
- [Independent reviews](decisions/review.md)
- [Alternatives to the round design](decisions/round-alternatives.md)
- [The fixed cost of a round](decisions/round-cost.md)
- [Where a round's time goes](decisions/round-latency.md)
- [Full rounds against pipelined rounds](decisions/round-modes.md)
- [The round on the testbed under rules version 2](decisions/round-timeline.md)
- [Signature checks before or after the vote](decisions/signature-checks.md)
- [An expiry file carries the sender's signature](decisions/signed-expiry-files.md)
- [Who may sign: one state machine under leases](decisions/signing-state-machine.md)
- [Signing state: truncation, start-up and abstention](decisions/signing-state.md)
- [CPU costs in the simulator](decisions/simulator-costs.md)
- [The simulator and what it found](decisions/simulator.md)
- [Validators on slow links](decisions/slow-links.md)
- [Small-order senders and the locked minimum balance](decisions/spending-rules.md)
- [Stages, and a validator with several cores](decisions/stages.md)
- [Which process of a key gets the validator connection](decisions/standby-connections.md)
- [From a start to the first vote](decisions/start-up.md)
- [A wallet without state](decisions/stateless-wallet.md)
- [Summit proofs, signed outcomes and ban credit](decisions/summit-proofs.md)
- [The duration of the tests](decisions/test-duration.md)
- [A stall from a rise in link delay, and a backoff that outlasted it](decisions/timeout-floor.md)
- [Proofs for chains of any length](decisions/tip-pages.md)
- [The cost of a transfer at full load](decisions/transfer-cost.md)
- [Two freshness mechanisms instead of seven](decisions/two-freshness-mechanisms.md)
- [A validator's time in user mode](decisions/user-time.md)
- [The vectorized Ed25519 verifier](decisions/vector-verifier.md)
- [Charging peers for CPU time](decisions/work-budget.md)
- [Requests for old payloads made the loop wait for the disk](decisions/work-on-the-loop.md)
- [The worst attack without equivocation](decisions/worst-attack.md)
- [Blocks whose verdict an earlier build left to chance](decisions/ambiguous-verdicts.md)
- [The anchor of a node](decisions/anchor-of-a-node.md)
- [Commits that retired keys have signed](decisions/commits-of-retired-keys.md)
- [Where an exported chain ends](decisions/end-of-an-exported-chain.md)
- [Rules version 3 without a new header layout](decisions/rules-version-3.md)
- [Stored seals and outcome trees](decisions/stored-seals.md)
- [Which process has a validator's weight](decisions/weight-of-a-standby.md)
- [What the fixes of halts, forks and losses cost the main job](decisions/cost-of-the-first-fixes.md)
- [Draining a backlog](decisions/backlog-drain.md)
- [The capacity of a burst](decisions/burst-capacity.md)
- [A follower's cost outside signatures](decisions/follower-cost.md)
- [Confirmations that miss the proposal](decisions/late-confirmations.md)
- [How a leader knows that the new set has a live quorum](decisions/live-quorum-of-a-change.md)
- [What moving a block costs](decisions/network-cost.md)
- [Root sums: signature checks without square roots](decisions/root-sums.md)
- [Rounds under a backlog](decisions/saturated-rounds.md)
- [Clients that send to a random validator](decisions/simple-clients.md)
- [Checks of the arm64 build and the container image](decisions/arm64-and-the-image.md)
- [Starting at an anchor without the earlier transitions](decisions/epoch-summaries.md)
- [Recovery at full size](decisions/recovery-at-full-size.md)
- [Tests that had been relaxed, and what became of them](decisions/relaxed-tests.md)
- [What the suite `changes` simulates beside the validators](decisions/simulated-homes-across-changes.md)
- [Samples of an account's state](decisions/state-samples.md)

## Bugs

- [An abstaining copy kept a sole quorum from its peers](bugs/abstaining-copy-kept-the-connections.md)
- [Account rows that were skipped as comments](bugs/account-list-comments.md)
- [The ledger did not open under a limit on address space](bugs/address-space-limit.md)
- [A block that an earlier release adopted was still executed](bugs/adopted-block-after-an-upgrade.md)
- [An adopted block was served below a restored snapshot](bugs/adopted-block-before-a-gap.md)
- [Later embedded frames made an adopted block look proven](bugs/adopted-block-with-later-frames.md)
- [`history` timed out although its pages advanced](bugs/advancing-history-timed-out.md)
- [An advertised name led peers to their own host](bugs/advertised-loopback-names.md)
- [An advertised wildcard directed dials at a node's own host](bugs/advertised-mapped-wildcard.md)
- [The advice after two exports paid twice](bugs/advice-after-two-exports.md)
- [A final transfer was not found if all queried nodes lagged](bugs/all-queried-nodes-lagged.md)
- [`verify` accepted a proof file with a false amount](bugs/ambiguous-json.md)
- [An anchored balance file gave a wrong spendable balance](bugs/anchored-balance-before-its-anchor.md)
- [A proof file outlived its anchor](bugs/anchored-file-outlived-its-anchor.md)
- [With an anchor's summary hash, a history downloaded every header](bugs/anchored-history-linked-every-header.md)
- [Anonymous calls rebuilt all missing seals ahead of accounts](bugs/anonymous-calls-rebuilt-all-seals.md)
- [Floods of refused calls and HTTP/2 control frames](bugs/api-floods.md)
- [An archive with every block did not rebuild its past states](bugs/archive-did-not-rebuild-its-states.md)
- [The archive of an exported chain proved no past balance, and lacked the last block](bugs/archive-of-an-exported-chain.md)
- [An archive's source could fill its log and memory](bugs/archive-source-filled-the-log.md)
- [An archive followed the redirects of its source](bugs/archive-source-redirects.md)
- [An archive was ready before a filled gap was indexed](bugs/archive-was-ready-before-its-index.md)
- [An archive was ready although it could not give all its proofs](bugs/archive-was-ready-without-its-proofs.md)
- [An archive that lost its configuration pruned its history](bugs/archive-without-configuration.md)
- [The final audit stalled 300 validators on one machine](bugs/audit-on-one-disk.md)
- [A backlog expired in the client](bugs/backlog-expired-in-the-client.md)
- [The servers' limit on old blocks delayed a catch-up storm](bugs/backlog-rate-delayed-a-storm.md)
- [A backup from before a key rotation did not start](bugs/backup-from-before-a-rotation.md)
- [A successor proved the exported balance for earlier times](bugs/balance-before-the-genesis.md)
- [A voting node gave `no_quorum` for a balance](bugs/balance-error-named-the-wrong-cause.md)
- [`account --at --out` wrote a file that `verify` refused](bugs/balance-file-that-verify-refused.md)
- [On a narrow link, a deposit stream stayed on the blocks](bugs/blocks-filled-a-narrow-link.md)
- [Stored blocks had no proof](bugs/blocks-without-proofs.md)
- [The testbed's audit and the devnet failed on a node that was briefly unavailable](bugs/brief-unavailability-in-tools.md)
- [A broken datagram path lost messages for 27 s](bugs/broken-datagram-path-lost-messages.md)
- [A canceled stream of a test stayed open](bugs/canceled-test-stream-stayed-open.md)
- [A new observer rarely reached 50%](bugs/certificate-in-a-gap-starved-an-observer.md)
- [A late upgrade deleted the certificate of the last blocks](bugs/certificate-only-segment.md)
- [Over two sites, clients and observers did not reach 50%](bugs/certificates-over-several-sites.md)
- [In a stall, a change applied after its expiry](bugs/change-applied-after-its-expiry.md)
- [An accepted change left only suspended leaders](bugs/change-left-no-leader.md)
- [A change from a stall still left no quorum](bugs/change-outlasted-the-hold-after-a-stall.md)
- [An accepted change brought the banned weight to 33%](bugs/change-raised-the-banned-weight.md)
- [Three faults of changes around a stall](bugs/changes-around-a-stall.md)
- [`check-config` accepted a file with which an archive could not start](bugs/check-config-and-the-archive-key.md)
- [A `chown` after a crash counted as a copy](bugs/chown-counts-as-a-copy.md)
- [A home that stopped cleanly during its registration counted as a crashed one](bugs/clean-stop-during-a-registration.md)
- [Client and process tests that failed on a busy machine](bugs/client-and-process-tests-under-load.md)
- [Clients avoided nearly all nodes after a slow start](bugs/clients-avoided-nodes-after-a-slow-start.md)
- [One validator made `verify.js` reject every proof](bugs/cofactored-signatures-in-javascript.md)
- [Two faulty blocks suspended all backup leaders of a round](bugs/complaints-about-backup-leaders.md)
- [A confirmation after a rotation was discarded](bugs/confirmation-after-a-rotation.md)
- [The retry of an own final payment reported a conflict](bugs/conflict-of-a-later-nonce.md)
- [Connection resets kept a moved home from starting](bugs/connection-resets-delay-a-moved-home.md)
- [Connection resets keep a paused validator from signing](bugs/connection-resets-delay-a-paused-validator.md)
- [The documents contradicted each other](bugs/contradictions-in-the-documents.md)
- [A copy of an archive's files overwrote or hid final blocks](bugs/copied-block-files.md)
- [A copy became the first home of a rotated key](bugs/copy-became-the-first-home-of-a-rotated-key.md)
- [Valid CSV headers were refused with a wrong cause](bugs/csv-headers-with-line-breaks.md)
- [Damage that a peer found in an old snapshot cost the whole ledger](bugs/damaged-superseded-file.md)
- [Two tests had data races of their own](bugs/data-races-in-tests.md)
- [UDP loss near a bare quorum slowed the chain severalfold](bugs/datagram-pause-never-grew.md)
- [A dead connection to a peer of the second version confirmed a start](bugs/dead-connection-confirmed-a-start.md)
- [A deposit stream accepted a position of the exported chain](bugs/deposit-position-of-an-exported-chain.md)
- [A TypeScript deposit stream leaked memory for each page](bugs/deposit-stream-leaked-into-its-signal.md)
- [A devnet left its directory after SIGHUP](bugs/devnet-hangup.md)
- [The dial timeout covered the name lookup](bugs/dial-timeout-and-dns.md)
- [Validators that each lacked another block stalled](bugs/different-damaged-blocks.md)
- [A restored disk image signed twice and gave an old final height](bugs/disk-image-on-a-running-host.md)
- [One node made a valid transfer end as `invalid_signature`](bugs/disproved-refusals.md)
- [`TestLatency` crashed under the race detector](bugs/due-timers-in-synctest.md)
- [`refused` beside `final` in one response](bugs/duplicates-in-a-request.md)
- [A payload was taken for a frame of the block store](bugs/embedded-frames.md)
- [Equal payments were still both reported as applied](bugs/equal-payments-without-a-proof.md)
- [Era notices paused an honest peer](bugs/era-notices-paused-a-peer.md)
- [One signer's era number made stored certificates invalid](bugs/era-number-of-a-hostile-signer.md)
- [Eras shorter than a round trip](bugs/eras-shorter-than-a-round-trip.md)
- [Blocks before a gap lost their proof after each start](bugs/evicted-certificate-before-a-gap.md)
- [Evidence of a future era accused the next key of its index](bugs/evidence-of-a-future-era.md)
- [The evidence against a key vanished when the key was retired](bugs/evidence-vanished-with-its-key.md)
- [A node listed no evidence just after its start](bugs/evidence-was-missing-at-a-start.md)
- [`transfer.js` hid a payment, or reported one payment four times](bugs/example-pays-twice.md)
- [transfer.js repeated its previous payment](bugs/example-reuses-a-nonce.md)
- [With an expired anchor, no command wrote a proof file](bugs/expired-anchor-wrote-no-file.md)
- [Expired transfers filled the Go client's window](bugs/expired-transfers-filled-the-client-window.md)
- [A payment that expired within the last exported blocks was never settled](bugs/expiry-in-the-last-exported-blocks.md)
- [No archive proved an expiry near the boundary of two ranges](bugs/expiry-near-an-archive-boundary.md)
- [`export` advised repeating a complete import](bugs/export-advice-after-a-complete-import.md)
- [`export` accepted a home that had lost its data](bugs/export-after-a-lost-disk.md)
- [`export` succeeded below the certificate of a later epoch](bugs/export-below-a-stored-epoch.md)
- [`export` succeeded below an imported certificate](bugs/export-below-an-imported-certificate.md)
- [`export` succeeded below imported blocks](bugs/export-below-imported-blocks.md)
- [A survivor that had missed an uncertified fee change did not count toward an export](bugs/export-beside-an-uncertified-parameter-change.md)
- [`export` disabled the verification of a later upgrade](bugs/export-ended-the-upgrade-verification.md)
- [Export took empty data directories for a discarded signing state](bugs/export-from-empty-directories.md)
- [A rebuilt home, or a backup from before the first start, counted with its weight in an export](bugs/export-of-a-home-without-its-last-vote.md)
- [The highest export omitted final transfers, and its seal called them expired](bugs/export-omitted-a-reported-block.md)
- [`export` refused an intact log](bugs/export-refused-an-intact-log.md)
- [A test of `export` restored blocks of an earlier era](bugs/export-test-crossed-an-era.md)
- [`export` wrote old balances on a node with a high threshold](bugs/export-threshold.md)
- [After a stall on an uncertified removal, every export had weight 0](bugs/export-weight-rounded-to-zero.md)
- [`export` took a missing log for a discarded one](bugs/export-with-a-missing-log.md)
- [`export` accepted an older batch file of the same era](bugs/export-with-an-older-batch-file.md)
- [`export` wrote old balances when the log was damaged or discarded](bugs/export-without-log.md)
- [Nothing listed the transfers of an export's last blocks](bugs/exported-blocks-had-no-history.md)
- [False attestations delay a resumption beyond 10 rounds](bugs/false-attestations-delay-a-resumption.md)
- [An honest validator reported that it was banned](bugs/false-ban-in-the-status.md)
- [One false height made `blocks` and `history` time out](bugs/false-height-exhausted-the-default-timeout.md)
- [Two false reasons](bugs/false-reasons.md)
- [The only process with a key disconnected as a second home](bugs/false-second-home.md)
- [A fast client clock executed a scheduled payment early](bugs/fast-client-clock.md)
- [A validator with a fast clock served nothing for 30 s after a loss of data](bugs/fast-clock-after-a-loss-of-data.md)
- [Fast clocks of over a third advanced the block time for good](bugs/fast-third-advanced-the-time.md)
- [A faucet amount that `check-config` accepted prevented the start](bugs/faucet-and-a-changed-minimum.md)
- [The faucet exceeded its limits](bugs/faucet-limits.md)
- [The faucet of a lagging validator refused every request](bugs/faucet-of-a-lagging-validator.md)
- [Two simulated faults took no effect](bugs/faults-without-effect.md)
- [An archive could not prove the blocks that it had fetched from another archive](bugs/filled-gap-without-a-certificate.md)
- [Gap fillers exhausted `MaxInFlight`](bugs/fillers-exhausted-max-in-flight.md)
- [A node with an old disk said that the order ended early](bugs/final-height-of-an-old-disk.md)
- [An address that accepted TCP hid the other addresses of a name](bugs/first-address-fails-the-handshake.md)
- [A node kept the first valid transition, however light](bugs/first-transition-was-kept.md)
- [One validator could exhaust the relay budgets of others](bugs/flood-exhausted-a-relay-budget.md)
- [Floods that delay a resumption beyond 10 s](bugs/floods-and-resumption.md)
- [A validator outside the live rounds forwarded to random leaders](bugs/follower-forwarded-to-random-leaders.md)
- [The log of a validator that only followed the chain grew without bound](bugs/follower-log-grew.md)
- [Formatting a key printed its seed](bugs/formatted-seed.md)
- [A former holder with an intact home assumed a loss of data](bugs/former-holder-assumed-a-loss-of-data.md)
- [A former holder kept its key's connections from a confirmed home](bugs/former-holder-blocked-a-confirmed-home.md)
- [A restarted node refused a transfer that a peer had forwarded first](bugs/forwarded-then-submitted.md)
- [Forwards flooded a slow uplink](bugs/forwards-on-a-slow-uplink.md)
- [A suspended attacker framed no relays](bugs/framed-relays-without-a-turn.md)
- [A full address bucket made a later account's statements unprovable](bugs/full-bucket-hid-a-later-account.md)
- [After a full disk, a lower cap did not help](bugs/full-disk-start.md)
- [A lower cap did not free a full disk with one segment of version 1](bugs/full-disk-with-one-old-segment.md)
- [On a halted chain, a validator never fetched what it lacked](bugs/halted-chain-never-repaired.md)
- [After a halt, a node with a high threshold refused every read](bugs/halted-node-above-the-last-threshold.md)
- [A hardware signer's payments were `unknown` for good after pruning](bugs/hardware-wallet-after-pruning.md)
- [The end of a partition confirmed a superseded process](bugs/healed-partition-confirmed-a-start.md)
- [Nodes requested a heavier transition too late, and never from a removed validator](bugs/heavier-transition-was-not-requested.md)
- [A validator with over a third of the weight forked after a missed takeover](bugs/heavy-validator-misses-a-takeover.md)
- [`history --to` failed because of entries above its range](bugs/history-above-its-range.md)
- [A JSON poller credited deposits twice](bugs/history-entry-above-the-final-height.md)
- [A history page never called the second archive](bugs/history-never-called-the-second-archive.md)
- [Above 2^21 accounts, unproved balances and histories looked proved](bugs/history-of-a-large-ledger.md)
- [A history page ended before its start](bugs/history-page-ended-before-its-start.md)
- [A home between two keys was silent, and then could not resume a stall](bugs/home-between-two-keys.md)
- [Two homes that were restored together signed twice](bugs/homes-restored-together.md)
- [The HTTP accept loop](bugs/http-accept-loop.md)
- [A long idle round prolonged `no_quorum`](bugs/idle-round-after-a-stall.md)
- [`transfer --nonce` ignored the record in the configuration directory](bugs/ignored-user-nonce-file.md)
- [An import made adopted blocks permanent](bugs/import-kept-adopted-blocks.md)
- [An import merged a certificate only at the second start](bugs/import-skipped-a-certificate.md)
- [Imported blocks were not served without a live network](bugs/imported-blocks-were-not-served.md)
- [A history was returned as complete but lacked final payments](bugs/incomplete-history.md)
- [The fourth version's upgrade steps were incomplete](bugs/incomplete-upgrade-steps.md)
- [An index build used up the descriptors, and a removed file stopped a node](bugs/index-descriptors.md)
- [The index of adopted blocks outlived them](bugs/index-of-replaced-blocks.md)
- [A second `init` undid `init --recover`](bugs/init-after-recovery.md)
- [Neither home voted after an original resumed during a takeover](bugs/interrupted-takeover.md)
- [An interrupted upgrade hid reported blocks](bugs/interrupted-upgrade-hid-blocks.md)
- [Validators over 15 s behind a sole quorum reported current balances](bugs/lag-behind-a-sole-quorum.md)
- [A follower counted part of its lag twice](bugs/lag-counted-twice.md)
- [Three lagging nodes hid a final transfer](bugs/lagging-nodes-ended-a-lookup.md)
- [A lagging validator starved a client that had no other node](bugs/lagging-validator-starved-a-client.md)
- [An era's last block bypassed the payload limit](bugs/last-block-payload-limit.md)
- [An archive that responded last hid deposits](bugs/late-archive-hid-deposits.md)
- [Relays forwarded an oversized proposal after its round](bugs/late-oversized-proposals.md)
- [A late proof made the client select an old state](bugs/late-proof-selected-an-old-state.md)
- [Late resumptions at 300 validators](bugs/late-resumptions.md)
- [Late transfers sustained an overload](bugs/late-transfers-sustained-an-overload.md)
- [A layered bomb cost some nodes twice as much as others](bugs/layered-bomb-pages.md)
- [A rebuild of the ledger executed an adopted block](bugs/ledger-rebuild-executed-an-adopted-block.md)
- [A damaged ledger waited for an operator, and damaged blocks for a reader](bugs/ledger-rebuild.md)
- [A node that repaired its ledger responded `halted`](bugs/ledger-repair-reported-halted.md)
- [A light change removed or hid the proofs of earlier blocks](bugs/light-change-removed-proofs.md)
- [A node with a limited threshold stayed unready after a loss of data](bugs/limited-node-stayed-unready.md)
- [Symbolic links split the record of a key's nonces](bugs/linked-nonce-files.md)
- [`load` failed with many accounts, and kept funds after an overload](bugs/load-lookups-and-refund.md)
- [One long catch-up response left an archive without proofs](bugs/long-chain-of-commits.md)
- [A long idle round made healthy validators unready](bugs/long-idle-round-made-validators-unready.md)
- [A look-up waited twice for a paused node](bugs/lookup-waited-twice.md)
- [Lost and damaged blocks](bugs/lost-blocks.md)
- [A lost epoch notice caused a penalty for an honest peer](bugs/lost-epoch-notice-caused-a-penalty.md)
- [A node that had lost data retracted blocks before a limiting change](bugs/lost-height-behind-a-limiting-change.md)
- [A lost `version1-reported` let a rebuild execute adopted blocks](bugs/lost-list-of-reported-blocks.md)
- [A crash took the proofs of reported blocks](bugs/lost-proofs-of-reported-blocks.md)
- [A copy never repeated a registration that a peer had lost](bugs/lost-registration-of-a-copy.md)
- [A third of the weight without signing state, or banned, stalls the chain](bugs/lost-signing-state-stall.md)
- [A second restart lowered the final height of a restored node](bugs/lost-threshold-after-a-restart.md)
- [A node refused the lowered fee that it had announced](bugs/lowered-fee-was-refused.md)
- [One lying node decided reads in a stall of 3 s](bugs/lying-node-in-a-short-stall.md)
- [A restart on saturated cores exceeded 256 MiB](bugs/memory-of-a-replay.md)
- [A sustained overload exceeded 256 MiB](bugs/memory-of-an-overload.md)
- [An index accepted a page of another file](bugs/misplaced-index-page.md)
- [A resumption of 11 rounds after a missed summit](bugs/missed-summits.md)
- [Narrowing its range did not free the full disk of an archive](bugs/narrowed-archive-on-a-full-disk.md)
- [Two valid transfers of the key -B stopped the chain](bugs/negative-base-point.md)
- [A resumed node gave `not_found` for a final transfer](bugs/negative-lookup-after-a-pause.md)
- [A healthy node denied a transfer of one of its latest blocks](bugs/negative-results-during-execution.md)
- [A burst of new accounts exceeded the memory figure](bugs/new-accounts-exceeded-the-memory-figure.md)
- [A new home refused the keys and names of later epochs](bugs/new-home-judged-by-the-genesis.md)
- [A new key that led the first round of its epoch crashed validators](bugs/new-key-led-the-first-round.md)
- [A validator returned to `no_quorum` just after a stall ended](bugs/no-quorum-after-a-stall-ends.md)
- ["Not sent" was paid by the next command](bugs/nonce-file-write-failure.md)
- [A paid transfer was not found after the validators first pruned](bugs/not-found-after-a-first-pruning.md)
- [Observers flooded their own links after a stall](bugs/observer-forward-floods.md)
- [A ready observer held a transfer for over 15 s](bugs/observer-forwards-to-a-standby.md)
- [Observers' wrong signatures blocked the loop](bugs/observer-forwards.md)
- [An observer stayed with a minority partition for over 10 s](bugs/observer-in-a-minority-partition.md)
- [A new observer started slowly in a partial upgrade](bugs/observer-in-a-partial-upgrade.md)
- [An observer's metrics and status page misreported the validators](bugs/observer-metrics.md)
- [A ready observer timed out every nonce read in a partial partition](bugs/observer-reads-in-a-partial-partition.md)
- [Observers got wrong signatures checked without a penalty](bugs/observer-signatures-for-a-missing-nonce.md)
- [A starting observer waited for validators that had restarted in a minority](bugs/observer-start-beside-a-restarted-minority.md)
- [An observer became current slowly, or never](bugs/observer-start-in-a-stall.md)
- [An observer stayed connected to a standby](bugs/observer-stayed-at-a-standby.md)
- [Paused validators took their observer out of service for 29 s](bugs/observer-with-paused-peers.md)
- [Two observers with one key evicted each other](bugs/observers-with-one-key.md)
- [An original registered with an obsolete acceptance, and was banned](bugs/obsolete-acceptance-of-a-registration.md)
- [A spent balance at the current height](bugs/old-balance-at-a-new-height.md)
- [An old height or balance was marked as current](bugs/old-height-marked-as-current.md)
- [A lagging node gave an old nonce as current](bugs/old-nonce-behind-a-slow-link.md)
- [A reconnection of an old validator paused finality](bugs/old-peer-reconnection.md)
- [A node gave an old state as current at the end of a short fault](bugs/old-state-after-a-short-fault.md)
- [One lying node made reads fail that an honest node could prove](bugs/one-lying-node-of-two.md)
- [One of several nodes chose the epoch of a client with an old genesis](bugs/one-node-chose-the-epoch.md)
- [One lying node held a client back](bugs/one-node-holds-a-client.md)
- [One sender filled the replay set and deferred all transfers](bugs/one-sender-filled-the-replay-set.md)
- [One faulty validator made honest nodes advise the removal of a ledger](bugs/one-validator-caused-advice-to-remove-a-ledger.md)
- [An outage counted as a link that is too slow](bugs/outage-as-failed-trial.md)
- [A validator that had skipped rounds saw nobody as active](bugs/outdated-activity-after-skipped-rounds.md)
- [The fuzzer reported that a changed commit verifies](bugs/outdated-fuzz-corpus.md)
- [An outdated node penalized honest relays for packed shards](bugs/outdated-node-penalized-packed-shards.md)
- [Nodes of the previous release counted as faulty](bugs/outdated-nodes.md)
- [A new payment took the id of the previous one](bugs/outdated-nonces.md)
- [An overload left a client one or two nodes](bugs/overload-left-a-client-two-nodes.md)
- [Silent nodes and short timeouts defeated the client's windows](bugs/overloaded-client-windows.md)
- [`transfer --nonce-file KEY` destroyed the key](bugs/overwritten-key.md)
- [A second start forgot that the log was overwritten](bugs/overwritten-log-is-forgotten.md)
- [A wallet took its own transfer for another program's](bugs/own-transfer-ended-a-run.md)
- [Paced floods got a busy honest peer disconnected](bugs/paced-floods-disconnected-a-busy-peer.md)
- [Catch-up accepted padding and unsolicited failures](bugs/padded-and-unsolicited-responses.md)
- [A page across a limiting change hid its earlier blocks](bugs/page-across-a-limiting-change.md)
- [Stored blocks before a gap were reported as pruned](bugs/page-before-gap.md)
- [Internal errors disclosed the home's path](bugs/paths-in-internal-errors.md)
- [A pause stalled a line of validators](bugs/pause-stalled-a-line.md)
- [One paused peer throttled a validator that is a quorum alone](bugs/paused-peer-delayed-every-drain.md)
- [One paused peer interrupted the service of a validator on a narrow link](bugs/paused-peer-on-a-narrow-link.md)
- [A paused validator accepted a change that another had refused](bugs/paused-validator-accepted-a-refused-change.md)
- [`pay` sent other text than its user meant](bugs/pay-sent-ambiguous-rows.md)
- [`pay` paid rows again with another `--out` or an older journal](bugs/pay-with-another-journal.md)
- [Each payment downloaded its block](bugs/payload-per-payment.md)
- [A payment from the start of a stall expired unsent](bugs/payment-expired-at-the-start-of-a-stall.md)
- [A payroll that an export interrupted could not be finished](bugs/payroll-interrupted-by-an-export.md)
- [A change that was pending at a stall counted validators that had failed](bugs/pending-change-outlasted-a-stall.md)
- [One client ended the waits of others](bugs/pending-result-shares.md)
- [A follower polled a pruned height for good, and the chain stalled](bugs/poll-of-a-pruned-height.md)
- [A power loss after a move emptied the copied files](bugs/power-loss-after-a-move.md)
- [One preempted request delayed the health probes for seconds](bugs/preempted-probe-delayed-the-next.md)
- [Private proposals on narrow uplinks delay a resumption beyond 10 s](bugs/private-proposals-delay-a-resumption.md)
- [A datagram test waited for a probe that was never sent](bugs/probe-behind-stream-data.md)
- [A proof request called a stored block pruned](bugs/proof-beyond-a-gap.md)
- [The simulator panicked on a proof whose DAG was discarded](bugs/proof-check-after-a-discarded-dag.md)
- [The split of an archive hid the proofs of high thresholds](bugs/proof-in-the-next-range.md)
- [A node without a quorum denied the proof of a final transfer](bugs/proof-not-found-without-a-quorum.md)
- [Readers above 33% stopped for good after a long outage](bugs/proofs-after-a-long-outage.md)
- [A resend ended as `nonce_pruned` while the archive was still responding](bugs/pruned-nonce-beside-a-slow-archive.md)
- [A start failed on space that it had just pruned](bugs/pruned-space-was-not-free-yet.md)
- [A queued batch could penalize the next observer in its slot](bugs/queued-batch-of-a-closed-connection.md)
- [`history --to` ignored its timeout, and a new stall left the output empty](bugs/range-timeouts.md)
- [A read could omit the client's own final payment](bugs/read-after-an-own-result.md)
- [An observer skipped the read index after a finished upgrade](bugs/read-index-skipped-after-an-upgrade.md)
- [With a read-only key directory, the retry of a paid transfer was `refused`](bugs/read-only-key-refused-a-paid-retry.md)
- [A block reader at 10% fell behind](bugs/reader-of-a-saturated-validator.md)
- [Nodes that served without a quorum, or accepted transfers while behind](bugs/ready-without-a-quorum.md)
- [A rebuild kept its validator stopped after the chain had resumed](bugs/rebuild-after-a-resumption.md)
- [The rebuild of a ledger exceeded the disk cap](bugs/rebuild-beyond-the-cap.md)
- [A rebuild missed the units that standbys held](bugs/rebuild-missed-units-at-standbys.md)
- [A rebuild of past states repeated a damaged start, and kept a full disk](bugs/rebuild-repeated-a-damaged-start.md)
- [A rebuild replaced final blocks](bugs/rebuild-replaces-final-blocks.md)
- [A rebuilt validator signed twice, or the rebuild never ended](bugs/rebuild-signs-twice.md)
- [A rebuild refused without a direct link to every validator](bugs/rebuild-without-a-direct-link.md)
- [A read by a recent time needed the block at the trusted height](bugs/recent-time-needed-the-trusted-height.md)
- [A recovered validator in standby mode reported an older balance](bugs/recovered-validator-in-standby-mode.md)
- [A paid payment went from unknown to refused](bugs/refusal-after-acceptance.md)
- [A node refused a transfer that it had forwarded, after a restore or a burst](bugs/refusals-after-a-lost-home.md)
- [A restarted node refused transfers that it had taken or reported](bugs/refusals-after-a-restart.md)
- [A change that was reported as refused applied later](bugs/refused-change-applied-later.md)
- [Two refused payments became one](bugs/refused-equal-payments.md)
- [After one overload, the Go client resent a sender's transfers one at a time](bugs/refused-nonces-resent-singly.md)
- [A validator that rejoined went back to the start of the era](bugs/rejoining-validator-went-back.md)
- [Accepted transfers that reached no leader](bugs/relayed-entries.md)
- [A start needed direct links](bugs/relayed-start-up.md)
- [Release 0.5.0 opened an upgraded home](bugs/release-opened-an-upgraded-home.md)
- [Only a removed validator had the last blocks of its epoch](bugs/removed-validator-held-the-last-blocks.md)
- [A removed validator needed an observer slot to deliver its transition](bugs/removed-validator-needed-an-observer-slot.md)
- [A repair deleted intact blocks that it could not verify yet](bugs/repair-keeps-unproven-frames.md)
- [Repeated submissions of a change got a validator disconnected](bugs/repeated-changes-flooded-peers.md)
- [A repeated refusal made an archive skip blocks](bugs/repeated-refusal-forced-a-snapshot.md)
- [One client's copies of a transfer excluded the resends of all others](bugs/repeated-waiters-excluded-resends.md)
- [A replaced nonce leaves unfunded transfers in the pool](bugs/replaced-nonce-backlog.md)
- [An observer resumed 11 s after a heal](bugs/replaced-validators.md)
- [A resend of a final transfer ended as `unknown`](bugs/resend-of-a-final-transfer-timed-out.md)
- [Resends and hedges fed an overload](bugs/resends-fed-the-overload.md)
- [A copy that restarted during its takeover stalled the chain](bugs/restart-during-a-takeover.md)
- [A restart lost the progress of a snapshot restore](bugs/restart-lost-a-restore.md)
- [A restart of a superseded home published its second signature](bugs/restart-of-a-superseded-home.md)
- [A restart of a waiting moved home overtook its original](bugs/restart-of-a-waiting-moved-home.md)
- [A restart reset the faucet's limits](bugs/restart-reset-the-faucet.md)
- [A restarted waiting home halts its original and abstains](bugs/restarted-waiting-home-halts-its-original.md)
- [A restore hid the last reported block of a lost log](bugs/restore-after-a-lost-log.md)
- [A restore among many silent peers never finished](bugs/restore-among-silent-peers.md)
- [A restored archive sometimes catches up slowly](bugs/restored-archive-catches-up-slowly.md)
- [A restored home signed twice](bugs/restored-home-signs-twice.md)
- [Retired keys chose how their commit was checked, and caused a second payment](bugs/retired-keys-chose-their-check.md)
- [Retired keys could forge a history, a past balance or a receipt](bugs/retired-keys-forged-histories.md)
- [Retired keys could prove a result for a new transfer](bugs/retired-keys-proved-new-results.md)
- [A node retracted final blocks after a restart or in catch-up](bugs/retracted-final-heights.md)
- [`transfer --nonce` paid twice after an export](bugs/retry-after-an-export.md)
- [The retry of a pruned payment never reached the archive](bugs/retry-never-reached-the-archive.md)
- [A returned validator never learned the thresholds of its absence](bugs/returned-validator-missed-a-threshold.md)
- [A returning peer let both homes of a sole quorum sign](bugs/returning-peer-released-both-homes.md)
- [A change of a node's role dropped the transfers that it had accepted](bugs/role-change-dropped-the-pool.md)
- [One start of the first release deleted the blocks of a migrated home](bugs/rollback-deletes-blocks.md)
- [A key rotation lost a validator's address, and stranded its downstream observers](bugs/rotation-lost-addresses-and-upstreams.md)
- [A key rotation stopped a validator whose `node.key` is mounted](bugs/rotation-with-a-mounted-key.md)
- [The repair of a file without a marker deleted intact blocks](bugs/salvaged-blocks-with-new-accounts.md)
- [`resolve --seal` reported the fee 0 and no time](bugs/seal-result-had-no-fee.md)
- [A second honest archive made statements fail](bugs/second-archive-prevented-a-statement.md)
- [A second move during a takeover counted as a crash](bugs/second-move-during-a-takeover.md)
- [A second move of a waiting home needed two confirmations](bugs/second-move-needed-two-confirmations.md)
- [The second of two needed validators waited for another stall](bugs/second-resumption-waited-again.md)
- [A superseded process published its second signature in proofs and evidence](bugs/second-signature-in-proofs.md)
- [A second stop during a takeover leaves the key without a signer](bugs/second-stop-during-a-takeover.md)
- [The second verification hid reported blocks](bugs/second-verification-hid-blocks.md)
- [Two tests of settlements depended on the order of goroutines](bugs/settlement-tests-depended-on-scheduling.md)
- [A nonce file of about 43 busy keys reached its size limit](bugs/shared-nonce-file-fills-up.md)
- [A short deadline made the client return an old state](bugs/short-deadline-selected-an-old-state.md)
- [A short period of a busy account cost its whole day](bugs/short-period-cost-a-day.md)
- [Open calls ended as `canceled` at shutdown](bugs/shutdown-error.md)
- [A reconnecting client used up the signature budget](bugs/signature-budget-per-address.md)
- [An error of the signer left a nonce gap](bugs/signer-error-left-a-nonce-gap.md)
- [A silent node delays a stream after the other nodes fail once](bugs/silent-node-delays-a-stream.md)
- [Simple clients sustained an overload](bugs/simple-clients-sustained-an-overload.md)
- [The simulator's application lost its earlier snapshots at a restart](bugs/simulator-lost-earlier-snapshots.md)
- [One shard of a silent leader causes complaints of its honest backup](bugs/single-shard-complaints-of-the-backup.md)
- [One validator held a restarted validator's fetch at one unit per response](bugs/single-unit-responses.md)
- [Slow accepts delayed the detection of a silent host](bugs/slow-accepts.md)
- [A steady reader could not pass a full block](bugs/slow-api-readers.md)
- [One slow clock in a bare quorum made every round longer than the last](bugs/slow-clock-in-a-bare-quorum.md)
- [A slow clock refused expired transfers](bugs/slow-clock-refused-expired-transfers.md)
- [Peers that read slowly kept returning validators from catching up](bugs/slow-readers.md)
- [A signer that failed slowly kept `Send` beyond its timeout](bugs/slow-signer-delayed-send.md)
- [A slow external signer delays the payments behind a nonce gap](bugs/slow-signer-delays-fillers.md)
- [A start repeated work that the node had done](bugs/slow-start-after-a-power-loss.md)
- [With a short snapshot interval, snapshots expire before a restore finishes](bugs/snapshots-expire-before-a-restore.md)
- [A sole validator with slow syncs closed every round without a block](bugs/sole-leader-livelock.md)
- [A sole quorum forked when its original resumed after a takeover](bugs/sole-quorum-beside-its-copy.md)
- [A validator that is a quorum alone never applied a change that needed the others](bugs/sole-quorum-outran-the-new-set.md)
- [A sole quorum finalizes alone after an abandoned takeover](bugs/sole-quorum-withholds-its-units.md)
- [A sole validator did not name its missing block](bugs/sole-validator-missing-block.md)
- [Stale or lying nodes decided reads](bugs/stale-and-lying-readers.md)
- [An honest validator was paused for its backlog](bugs/stale-backlog.md)
- [The index of a lost adopted block outlived an import](bugs/stale-index-after-an-import.md)
- [The third version left an index of blocks that it had replaced](bugs/stale-index-of-the-third-version.md)
- [`stale_nonce` for a transfer of an exported chain](bugs/stale-nonce-signature.md)
- [A peer kept a request timeout high](bugs/stale-request-timeout.md)
- [No critical alert fired while a stopped chain was `catching_up`](bugs/stall-alert-while-catching-up.md)
- [In a stall, a proved balance with a deadline of 10 s failed](bugs/stall-exhausted-the-balance-deadline.md)
- [Standbys continued a chain beyond its export](bugs/standby-continued-an-exported-chain.md)
- [A new standby could not relay its start-up query](bugs/standby-could-not-relay-its-query.md)
- [A standby that connected first kept its validator from signing](bugs/standby-displaced-a-first-home.md)
- [A standby exited at every start after a loss of its ledger](bugs/standby-exited-without-its-ledger.md)
- [A standby responded for its holder in a rebuild](bugs/standby-passed-the-rebuild-guard.md)
- [A standby that reached only standbys did not take over](bugs/standby-reached-only-standbys.md)
- [A restarted standby's address record hid its holder's](bugs/standby-record-did-not-reach-its-holder.md)
- [A standby requested the lease of a holder that was not silent](bugs/standby-requested-the-lease-in-a-stall.md)
- [Standbys kept the holders of two sites apart](bugs/standbys-kept-holders-apart.md)
- [Standbys lowered the read barrier](bugs/standbys-lowered-the-read-barrier.md)
- [A star stayed slow after a stalled connection](bugs/star-stayed-slow-after-a-stall.md)
- [Accepted settings gave false states](bugs/states-with-unusual-settings.md)
- [The status did not name a block that all validators had pruned](bugs/status-omitted-a-pruned-block.md)
- [The status page showed an outdated account without a notice](bugs/status-page-of-a-stale-node.md)
- [Reruns dropped a payment file's threshold, and could never lower a journal's](bugs/stored-thresholds-in-reruns.md)
- [A stream's threshold check accepted a summit proof, and one signer's era](bugs/stream-limit-check-took-weak-evidence.md)
- [After a change with a low threshold, streams hung and TypeScript paid without a possible proof](bugs/streams-hung-after-a-limiting-change.md)
- [Payments hung on a healthy network](bugs/stuck-payments.md)
- [A submission above a node's limit moved funds and then timed out](bugs/submission-above-a-limit.md)
- [Commands reported success for a home that could not start](bugs/success-for-a-home-that-cannot-start.md)
- [A superseded process did not halt after a checkpoint with its copy's signature](bugs/superseded-process-did-not-halt.md)
- [A paused validator sent a conflicting unit after its copy took over](bugs/superseded-process-sends-units.md)
- [`--take-over` was dropped in a new home with a retired `node.key`](bugs/take-over-with-a-retired-node-key.md)
- [A change that a cut-off validator held was reported as refused](bugs/temporary-cause-reported-as-a-refusal.md)
- [Some tests had never been run without their fixes](bugs/tests-without-their-fixes.md)
- [A wiped validator reported lower thresholds](bugs/threshold-of-a-wiped-validator.md)
- [Nodes overstated thresholds after a change of the validator set](bugs/thresholds-after-a-change.md)
- [After a restart, every block had the threshold of the last certificate](bugs/thresholds-fell-after-restart.md)
- [A deposit stream fell behind for good](bugs/throttled-deposit-streams.md)
- [A node's `timeout` was reported as `unreachable`](bugs/timeout-reported-as-unreachable.md)
- [Tests that depended on the machine's speed](bugs/timing-dependent-tests.md)
- [Tests of the node, the API and the mesh that failed by chance](bugs/timing-in-node-api-and-mesh-tests.md)
- [Accepted timing settings that crashed a node](bugs/timing-overflow.md)
- [A validator that is a quorum alone throttled itself over a long round trip](bugs/transit-counted-as-backlog.md)
- [The transitions filled proof files and nodes](bugs/transitions-filled-proof-files.md)
- [`blocks` and `history` exited with 0 for a part of the range](bugs/truncated-ranges.md)
- [Two homes with one key both signed](bugs/two-homes-with-one-key.md)
- [Two more interruptions on a narrow link](bugs/two-late-followers-on-a-narrow-link.md)
- [The TypeScript verifier accepted the expiry of an applied transfer](bugs/typescript-expiry-of-a-nonce-transfer.md)
- [One lying node gave the TypeScript client an outdated balance](bugs/typescript-outdated-balance.md)
- [The TypeScript client proved each expiry with its own call](bugs/typescript-proved-expiries-singly.md)
- [The TypeScript verifier refused files that Go writes](bugs/typescript-refused-anchored-files.md)
- [One response ended the Node.js process](bugs/typescript-response-exhausted-the-heap.md)
- [One open request blocked a wallet with an external signer](bugs/unbounded-height-query.md)
- [The client passed on fields that it could have checked](bugs/unchecked-fields.md)
- [A paid transfer was "not found", and a stored block "pruned"](bugs/unconfirmed-negatives.md)
- [Transfers that lost their funds at an observer hardly became final](bugs/unfunded-backlog-at-an-observer.md)
- [A part of another payload version emptied an honest block](bugs/unjoinable-part.md)
- [gRPC requests could have unknown fields](bugs/unknown-protobuf-fields.md)
- [A resumed node gave `unknown_sender` for a funded account](bugs/unknown-sender-after-a-pause.md)
- [One disseminator filled honest leaders' blocks without fees](bugs/unpaid-parts.md)
- [`transfer --nonce` ignored an unreadable configuration directory](bugs/unreadable-user-nonce-file.md)
- [A retry that no nonce file recorded paid twice after an export](bugs/unrecorded-retry-after-an-export.md)
- [Two causes of failures in the mesh tests](bugs/unseeded-dial-order.md)
- [New directories were not durable](bugs/unsynced-directories.md)
- [An imported block file was checked only by its checksums](bugs/unverified-import.md)
- [The upgrade refused undamaged homes or hid their blocks](bugs/upgrade-hid-uncertified-blocks.md)
- [The verification of old block files ignored SIGTERM](bugs/upgrade-ignored-sigterm.md)
- [A home of the previous release did not start on a full disk](bugs/upgrade-on-a-full-disk.md)
- [The upgrade retracted thresholds of earlier epochs](bugs/upgrade-retracted-thresholds.md)
- [The upgrade trusted adopted blocks without evidence](bugs/upgrade-trusted-blocks-without-evidence.md)
- [An upgrade with a lost ledger hid intact blocks](bugs/upgrade-with-a-lost-ledger.md)
- [The removal of validator 0 stopped every observer with one upstream](bugs/upstreams-took-validator-weights.md)
- [A validator that had missed a few rounds never returned to a fast chain](bugs/validator-served-as-an-observer.md)
- [A validator that streamed alone had three times the latency](bugs/validator-streamed-alone.md)
- [Unfunded payments blocked the other wallets of a Go client](bugs/waiting-payments-blocked-others.md)
- [A wallet failed every payment after an outage](bugs/wallet-deadlock-at-the-skip-limit.md)
- [An observer never left a wrong advertised address](bugs/wrong-advertised-address.md)
- [A node ignored an anchor with a wrong hash](bugs/wrong-anchor-was-ignored.md)
- [Nodes named the wrong validators in an outage](bugs/wrong-validators-named-in-an-outage.md)
- [A zeroed batch file was trusted if the era began during a registration](bugs/zeroed-log-after-a-registration.md)
