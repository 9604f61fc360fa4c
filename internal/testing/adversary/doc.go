// Package adversary turns an honest validator into an attacker. An attacker
// runs the real replica with a real key and wraps its transport, application and
// event interface, so the same code runs in the simulator and as a process.
// Each attack is one file. The package is never linked into the node.
//
// # Behaviors
//
//   - fork_bomb, late_forks: Signs many forks of its latest or old units, and shows different ones to different nodes.
//     Defense: A1; disconnection.
//   - layered_bomb: Colluders cite each other's forks, doubling with each layer, and reveal only the top. Defense: A2:
//     the first page of forks is evidence, and nothing below is fetched. Its sender is disconnected and gets no
//     further request in that era.
//   - private_chains: Gives each node its own valid chain. Defense: V5 limits its length, and A2 admits it.
//   - twins: Runs two cores with one key. Defense: Thresholds; A1 and A2.
//   - forked_proposals: Sends forks of its proposal, with full payloads. Defense: One confirmation per round; at most
//     3 unused payloads per leader.
//   - bad_leader, early_proposals: Leads silently, late, early, for some nodes only, or with empty, stuffed, forged or
//     withheld payloads. Defense: Ranked leaders, timeouts and suspensions; no vote without the payload; a forged
//     payload counts as empty.
//   - slow_leader, excluding_leader, slow_excluding_leader, bare_quorum_leader, late_confirmations: Never equivocates.
//     Proposes just before the timeout, to everyone but the next leader, or with only a quorum of units; delivers each
//     own unit one round late. Defense: Nothing extends a timeout. The next leader fetches from several validators.
//     Late validators neither lead nor are awaited.
//   - deadline_leader, stealthy_leader, splitting_leader, erratic_confirmations: Proposes just inside the timeout or
//     the limit for complaints, or to a third of the validators; is on time just often enough to lead. Defense: The
//     timeout follows the faster rounds. Complaints demote; a leader without a quorum passes on the proposal.
//   - framing_leader, staggered_leader: Serves just under a quorum on time, so that the next leader is late. Defense:
//     That leader complains of its predecessor, which gets more strikes than it does.
//   - stuffing_leader: Proposes the largest payload that validators confirm, without the clients' transfers. Defense:
//     The limit follows the median of recent blocks; the next leader has the transfers.
//   - bloated_units, framed_relays: Signs the largest valid units; gives honest relays bad scores. Defense: Only
//     bounds: on attestations and on avoided relays (a third).
//   - packet_flood, paced_flood: Sends 100 small packets a second to each validator, or requests just below the limit
//     on packets. Defense: Disconnection above that limit.
//   - forged_shards: Signs shards of any shape that are no code word, no message, incomplete or of many roots, and
//     corrupts the shards that it relays. Defense: A relay forwards only what it has verified; an inconsistent code
//     word is charged to its leader.
//   - false_attestations: Confirms on time, with malformed attestations or false commit hashes and levels. Defense: It
//     counts in no summit proof. If too few signers remain, clients get the certificate, a round later.
//   - both_forms: Signs a shared-body confirmation again, in the explicit form and with another attestation. Defense:
//     Each pair is evidence.
//   - wrong_preimages: Changes the proposal, attestation, form or links of the confirmations that it passes on.
//     Defense: The preimage is checked against the signed hash, and only the sender is blamed.
//   - invalid_confirmations: Signs shared-body confirmations that are valid on the proposal's base, but not with its
//     own previous unit. Defense: V1 and V3, per creator.
//   - endorsed_confirmations: Has a quorum endorse, as its tip, an accomplice's confirmation that drops that
//     validator's own later unit or faulty entry. Defense: V1.
//   - private_proposals: Sends each validator a proposal of its own, so that each needs its own tip. Defense: One
//     collection for all tips.
//   - evidence_flood, signature_flood, shard_flood: Floods valid signatures that are of no use, in bundles or on
//     shards. Defense: The work budget; a penalty for a message above the highest honest cost.
//   - backoff_reset: Poses as returning from absence, to make an era overrun quickly. Defense: Only a recent unit
//     counts as a return; proofs come in pages.
//   - bad_parts, leader_only_parts, part_flood: Withholds or forks parts, gives them only to the leader, cites wrong
//     ones, or sends full ones for later turns. Defense: A leader cites another's part only with receipts of over half
//     of the weight; a wrong citation costs its proposer the turn and the connection.
//   - withhold_relay: Forwards no shard, responds to no request and endorses nothing. Defense: Erasure coding;
//     requests rotate among peers.
//   - single_unit_responses: Attracts unit requests, and responds late with one unit. Defense: No holder is preferred
//     while peers drawn by weight make progress.
//   - old_payload_requests: Requests payloads at random heights. Defense: The disk is read off the loop, and charged
//     to the peer's budget.
//   - stubborn_voter: Splits votes, never advances finalized, signs false commit hashes. Defense: Certificates need
//     only the honest quorum.
//   - phantom_units, request_flood, invented_tips: Floods far-future or unresolvable units, requests and tips.
//     Defense: The limits per peer; one tip per signer.
//   - mutated_units, bad_signatures, bad_catchup, padded_catchup: Sends invalid units and signatures, and invalid or
//     padded catch-up data. Defense: Validation; disconnection with backoff.
//   - lease_flood, lease_censor: Requests a lease in every era, to end eras early; neither orders nor forwards the
//     requests of others. Defense: An era has a minimum length; a request goes to several validators and to each
//     leader.
//   - drop_transfers: Accepts transfers and drops them. Defense: Clients fail over; honest nodes offer transfers to
//     every leader.
package adversary
