# Floods of small packets

## Problem

A packet costs a node about 0.12 ms before it can judge the content, and a response 0.26 ms more. The limit on reading was 100 messages a second for each validator, so 40 flooders could
ask for more than twice a core that five validators share. On the testbed `packet-flood` had a p99 of 0.91 s. In the simulator, floods during a start [delayed the resumption](../bugs/floods-and-resumption.md) beyond 10 s.

## Options

| option | verdict |
| --- | --- |
| Pause the reader | The kernel still pays for each packet. |
| A fixed limit for each peer | Tried earlier. An honest validator that fetched after a restart exceeded it. |
| Senders drop or delay what exceeds the limit | It is exact, but silently slows catch-up, reads and forwards in large networks, where few tests run. |
| **A share for each peer, and a reserve for all** | Built. A few busy honest peers fit in the reserve, and dozens of flooders do not. |

A request allows its response, and messages within 2 ms count as one, so neither a collection nor a backlog after a pause draws on the reserve.
The first version missed the shards: a large proposal on slow uplinks has up to 64, which exceeds the shares of its relays. Each decoded proposal now adds its shards to the reserve.
It also missed a heavy validator, which gets the units of every peer in each of its many turns. Each turn now adds four packets to every share.

## Results

Time to resume, `bulrush-sim run --suite attacks --validators 300 --until-resumed`. Each seed exceeded 10 s on an earlier commit.

| seed | flood | backoff of 2 s | of 10 s (shipped) |
| --- | --- | ---: | ---: |
| 2300074 | 50 `request_flood` | 8.4 s | 8.3 s |
| 8300007 | 162 `old_payload_requests` | over 10 s | 7.5 s |
| 94000011 | 27 `packet_flood` | 5.2 s | not run |
| 91000016 | 48 `request_flood` | 3.6 s | not run |
| 94000023 | 98 `old_payload_requests`, with `private_chains` | over 10 s | over 10 s, with the cores half idle from the sixth second on |

No honest peer was disconnected in 24 seeds of `attacks` at 100 validators and 16 of `faults` at 70; the simulator fails a run if one is.
None of 100 new seeds at 300 validators, from 200000000 on, resumed late. The slowest took 9.98 s, and five over 8 s.
With 66 real processes, `packet-flood` had all 9 flooders disconnected and no honest validator, and `catch-up-storm` nobody.

## What beats it

- `paced_flood` stays below the limit. A third of 300 validators can then send 550 packets a second instead of 10,000.
- Flooders above their share can keep the reserve empty. A [busy honest peer](../bugs/paced-floods-disconnected-a-busy-peer.md) is then disconnected for 10 s whenever it exceeds its share in the next minute, and fetches from others.
- Datagrams and connection attempts from any host cost the kernel the same. Only a firewall stops those.
