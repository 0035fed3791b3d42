# Asking before sharing

**Decided.** A tab joins as one who shares nothing, and becomes a parent if the viewer agrees, so the picture never waits for the answer. A parent sends
such a child no advert by itself but the heartbeat (b87bfbf), which keeps what the tab sends to about a tenth of what it receives even at the base.
[The runs](runs/consent.md) have every figure.

**The problem.** The page sent 734 MB of a visitor's upload in six minutes without asking. Starting with no upload mended that, but a tab that played only
the base still sent 9.6 to 12.8% of what it received, by the kernel's count, against a target of 10%. A capture showed why. Acknowledgements were 58% of
it, and idle parents' adverts drew many of them: 24 came a second, beside 44 packets of video.

| for one who shares nothing | sent at the base (real) | efficiency of `rtc-match-day` with 25%, 75% and 90% refusing (simulated; seeds 7, 8) |
| --- | --- | --- |
| nothing special | 9.6 to 11.5% | 0.833, 0.837; 0.793, 0.789; 0.766, 0.762 |
| a parent for each 64 kbps that it plays | not measured | 0.834, 0.837; 0.742, 0.752; 0.687, 0.751. In one run 722 viewers lost the base |
| the same, but only in a roomy mesh, and 7 at least (1f99312) | not measured | with 75%: 0.758, 0.769 |
| **adverts only with a block, or as the heartbeat** | **7.8 to 8.8%** | **0.837, 0.835; 0.801, 0.802; 0.760, 0.748** |

Fewer parents was the first guess. It probably lost because a viewer reads the supply by adding up its parents' shares, so one with fewer thinks the mesh poorer.

**What is left.** A tab on a 1.2 Mbps link in a rich mesh keeps 15 parents for little video, and sent 9.2 to 10.2%. One that agrees late took about 40 s to
reach its full upload in the demo, where one that had agreed before took under 20. Where the mesh is full, one who has not agreed is queued like any other who brings nothing.
