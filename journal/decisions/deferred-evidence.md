# When a node records evidence

## Problem

Recording evidence closes the equivocator's first chain: from then on its units need an endorsed tip. In pipelined rounds one bundle is
always in flight. If each node records evidence when it first sees two headers, that bundle cites a unit which some nodes can no longer accept.
Each of them then asks for a tip, and its holder collects 201 endorsements: at least two all-to-one steps and a fetch, on the critical path,
for every newly exposed equivocator. We found this by tracing the rules on paper, not by measurement.

## Options

| option | result |
| --- | --- |
| Record at once, and fetch tips on demand | Correct, with the stall above for every exposure. |
| Keep accepting the first chain after recording, and fix the tip only when someone asks | No stall, but a node follows a known equivocator's units without an endorsement, which breaks the promise as stated. Rejected. |
| Hold the pair as a *suspect* for at most 3 rounds, and record it where the leader's bundle has it | Chosen. |

A suspect is disconnected at once and its unsolicited units are dropped, so it gains no traffic. The pair goes to the next leader with
the confirmation. All nodes then record it at the same position of the same bundle, so all close the first chain at the same unit. To the
protocol this is evidence that arrived a few rounds later, which an asynchronous network allows anyway. In a full round, or when a unit
conflicts with the accepted chain, the node records at once and the tips apply.

A second rule makes this work: a validator that is not collecting keeps unsolicited units out of its DAG. Otherwise a bomber chooses a
different first chain for each node before any evidence exists.

## Returning validators

A trace of `catch-up-storm` at 300 validators showed 330 tip collections in 24 s, all for units that every live validator had accepted without a tip.
Each costs every validator a sync and two messages. The returning validators were attacked as soon as they connected, held the pair as a suspect, and recorded it
when two lost or late answers made their next request precise. From then on, the equivocator's honest-looking units of the whole era needed a tip from whichever peer they asked.

Now no early evidence is recorded while the node is behind and has begun or received a page of units in the last 3 s. The answers bring it at its position.
The delay is bounded, because the pages of an era are, and a unit that conflicts with the accepted chain still records it at once. It took three attempts,
each measured in a 100 s storm in which 51 validators return:

| rule | endorsements per validator | p99 after the return |
| --- | ---: | ---: |
| Count followed proposals instead of rounds. Wrong guess: that the three rounds passed while the node skipped through old ones. | over 300 | not recorded |
| Defer while answers are incomplete. Returning validators asked each other, got a complete answer from a short DAG, and stopped deferring. | 213 | 2.34 s |
| Also defer while live proposals are far ahead of the DAG. | 9 | 1.84 s |

Only logging the caller of each recording showed which path was at fault.
