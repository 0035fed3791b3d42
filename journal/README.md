# Journal

One file for each decision: the problem, the options with their numbers, and what failed.

| the mesh | |
| --- | --- |
| [00-baseline](00-baseline.md) | the first version that worked, against which others are measured |
| [literature](literature.md), [anchors](anchors.md) | what we took from PRIME and flow scheduling; how they fare here |
| [one-core](one-core.md) | why the simulator, the native viewer and the page run the same state machines |
| [blocks](blocks.md), [parents](parents.md) | how finely a layer is cut; how many neighbours to have |
| [tracker](tracker.md) | introducing and counting any audience, at a fixed cost |
| [tide](tide.md) | how many layers a viewer aims for |
| [priority](priority.md) | what it asks for first, and why urgency collapses a tight mesh |
| [seeding](seeding.md), [needs](needs.md) | how the origin spends its few copies, among liars; why it now asks its children, and no longer guesses |
| [price-of-priority](price-of-priority.md) | why flooders gained with time and size, and what urgency now costs |
| [admission](admission.md) | who watches when upload is short |
| [last-few](last-few.md), [crowds](crowds.md) | tracing the last viewers in 400,000 to miss the base; a crowd that comes faster than the news of it |
| [what-earns-its-place](what-earns-its-place.md) | judging mechanisms by near misses, and tuning a tight mesh |
| [choked-uplinks](choked-uplinks.md) | keeping the base, and telling the truth, at 15 kbit/s |
| [off-air](off-air.md) | telling a broadcast that has stopped from one that no longer arrives; when the time is too vague to play by |
| [islands](islands.md) | mending the mesh after a partition |
| [measuring-links](measuring-links.md), [real-uplinks](real-uplinks.md) | finding a link's rate, in the lab and behind real shapers |

| the product | |
| --- | --- |
| [saving-segments](saving-segments.md), [old-disk](old-disk.md) | the origin's disk, and never reusing a number |
| [webrtc-transport](webrtc-transport.md) | connections, addresses and signalling |
| [layered-video](layered-video.md), [browser-peer](browser-peer.md) | VP9 in layers; the core in a page |

| the evidence | |
| --- | --- |
| [simulator](simulator.md), [records](records.md) | virtual time on many cores; what a run leaves behind |
| [swarm](swarm.md), [many-machines](many-machines.md) | real sockets, on one machine and on hundreds |
| [comparison](comparison.md) | a fair race with p2p-media-loader, and finding its best settings |
| [fault-explorer](fault-explorer.md), [independent-check](independent-check.md) | looking for broken promises |
| [soak](soak.md) | what grows in the length of a match |

## About the figures

The entries on the mesh quote runs made while tuning: seed 1, once each, and often of a working tree between two commits. They show why
a choice was made, and differences under about 0.01 are noise. [docs/results.md](../docs/results.md) has figures from named commits, on
other seeds.

A scenario's *short form* has `ramp_s = 20`, `score_from_s = 50` and `duration_s = 110`, with its events twice as close together and
halftime at 60 s. Small runs often had a weaker origin or a shorter delay as well, so that a block has nearly as far to go as in a large one.
