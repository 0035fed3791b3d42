# mesh-cdn-dies: when a CDN failed, viewers who had no parents were put out

**Found** by a review that simulated `rtc-cdn-dies`. Release 0.4 put out nobody, and 0.5 up to eight.

**Trace.** Just before the outage, 217 of 1,068 viewers had no parent, most of them on slow links. Their Hellos went unanswered for tens of seconds, and their parents all fell silent together.
We first suspected admission, and then the door. Neither was the cause.

**There were two causes, and the larger is in the simulator.**

1. Since 0.5, a viewer with no parents buys a whole segment in one request. The simulator put each answer into the downlink at once: 800 ms of it, in a buffer of 200 ms.
   Every packet of the mesh that came meanwhile was dropped. Its repair came 3 s later, at the same point of a later segment, and so on for ever.
   TCP cannot do that. Through a real shaper of 5 Mbps and 200 ms, 500 kB a second cost a flow of UDP beside it 6 packets of 1,500, with CUBIC and with BBR.
   Answers now pass 48 kB at a time, as the loader's already did.
2. A viewer with no parents left the tracker alone for 10 s after its last news from a CDN, although that had failed since. It now asks as soon as every source has failed it.

| seeds 1 and 2 | under 99% | put out |
| --- | --- | --- |
| before | 6, 5 | 5, 5 |
| the viewer mended, in the old simulator | 3, 3 | 3, 1 |
| the simulator mended | 0, 0 | 0, 0 |
| both | 0, 0 | 0, 0 |

On seeds 11 to 13, nobody was short or put out. The scenario was no target of 0.5, and now is one.

**Test:** `TestAViewerWhoseOnlySourceFailsLooksForTheMeshWhileItStillHasVideo`, and the scenario's targets. It has not been run on real sockets.
