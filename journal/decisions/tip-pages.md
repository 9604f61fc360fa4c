# Proofs for chains of any length

## Problem

A node with evidence against a validator admits its units only with a proof: an endorsed tip, and one hash for each unit up to that tip. A hostile signer can invent those links,
and every node that admits the unit keeps, logs and relays them. So the decoder allowed 2 * (`era_rounds` + 256) links. We had noted that an honest proof exceeds this in an era that
overruns by 256 rounds, and thought that the backoff of rounds prevents that. Validators with 13% of the weight can suppress the backoff. After a partition of 108 s, the returning
validators then rejected every honest response as malformed, for good.

## Options

None but the last was built.

| option | objection |
| --- | --- |
| A higher limit | It moves the stall, and lets a hostile signer attach megabytes to each fork. |
| Pages of links from the tip downward; the receiver keeps only the lowest proved id | The receiver can no longer prove what it has admitted. If a hostile signer then goes silent, an honest unit depends on a fork that nobody else can admit. |
| The same, but keeping all links | A hostile signer can invent 2^24 of them, 512 MiB. |
| A limit that follows the highest known round | Nodes know different rounds. A signer picks a length that one honest node accepts and another does not, and a bare quorum stalls. |
| A third of the weight attests to a unit at least K below its latest | It keeps the bound exactly, because such a unit is on the one chain that a quorum backs. But it needs a second kind of certificate, and one collection per equivocator and page, since endorsers hold different chains. |
| **One tip per page of 1,024 sequences** | The bound becomes `K * n` per page. |

## Design

The endorser's key gains the page, and a branch must lie inside the page of its set. Nothing is kept between messages, each proof is at most 32 KiB per tip, and a node can prove all that it admits.

**Bound.** The argument is the old one, for each page: two quorums share an honest endorser, so a signer has one endorsed tip per equivocator and page, and V5 keeps each valid unit within K of the
backed chain. An honest signer's tips lie on one chain, so only hostile signers gain: K more forks each for every 512 rounds or more. A default era has one page.

Two details keep it live and bounded:

- An endorser ignores a page that starts above twice the round after its highest, or a hostile signer could make it log 16,384 sets. A node that lacks a unit of that page holds the unit's dependencies, which include the round before it, so the check passes when it matters.
- Collections for different pages run side by side. With one at a time, a collection for page 2 can wait for endorsers that are waiting for the proof of page 1.

Stored sets have no page. They stay readable and valid under the old limit, and have their own slot in the endorser, so the endorsements from before an upgrade do not block new ones.

The other decoder limits do not depend on an era's length: an era has at most `era_rounds` + 1 blocks, and the list of known ids in a request is truncated by its sender.

## Result

`go test ./internal/testing/sim -run SeveralTipPages -v` scripts the attack on six validators, with a chain of 1,100 units in an era of 32 rounds, where the old limit was 576.
Finality resumes 0.5 s after the heal, in virtual time.
