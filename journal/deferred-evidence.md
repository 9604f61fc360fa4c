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
