# Journal

One file for each decision: the problem, the options with their numbers, and what failed. Entries tell how things stood when they were
written. [docs/architecture.md](../docs/architecture.md) says how they stand now and defines the words used here, and
[docs/lab.md](../docs/lab.md) defines the scenarios and figures.

| the mesh | |
| --- | --- |
| [00-baseline](00-baseline.md) | the first version that worked, against which others are measured |
| [literature](literature.md), [anchors](anchors.md) | what we took from three published designs; how they fare on this mesh |
| [one-core](one-core.md) | why the simulator, the native viewer and the page run the same state machines |
| [blocks](blocks.md), [parents](parents.md) | how finely a layer is cut; how many neighbours to have |
| [tracker](tracker.md) | introducing and counting any audience, at a fixed cost |
| [tide](tide.md) | how a viewer decides how many layers to fetch |
| [priority](priority.md) | what it asks for first, and why asking for the most urgent collapses a mesh that is short of upload |
| [seeding](seeding.md), [needs](needs.md), [places](places.md) | how the origin spends its few copies, among liars; why it asks the viewers that it feeds what they lack; who gets to be one |
| [price-of-priority](price-of-priority.md) | stopping a viewer that asks for everything, at top priority |
| [admission](admission.md) | who watches, and who is queued, when upload is short |
| [last-few](last-few.md), [crowds](crowds.md) | why a handful of viewers in 400,000 missed the base; a crowd that arrives before anyone can tell that the mesh is full |
| [what-earns-its-place](what-earns-its-place.md) | whether to keep the mechanisms that moved no score when switched off |
| [choked-uplinks](choked-uplinks.md) | keeping the picture when an uplink falls to 15 kbps |
| [off-air](off-air.md) | telling a broadcast that has stopped from one that no longer arrives; learning the time over a slow path |
| [islands](islands.md) | mending the mesh after a partition |
| [measuring-links](measuring-links.md), [real-uplinks](real-uplinks.md) | finding a link's rate, in the lab and behind the kernel's traffic shaping |

| the product | |
| --- | --- |
| [saving-segments](saving-segments.md), [old-disk](old-disk.md) | the origin's disk, and never reusing a number |
| [webrtc-transport](webrtc-transport.md) | connections, addresses and signalling |
| [layered-video](layered-video.md), [browser-peer](browser-peer.md) | VP9 in layers; the core in a page |

| the evidence | |
| --- | --- |
| [simulator](simulator.md), [records](records.md) | virtual time on many cores; what a run leaves behind |
| [swarm](swarm.md), [many-machines](many-machines.md) | emulated viewers on real sockets, on one machine and on many |
| [comparison](comparison.md) | a fair race with p2p-media-loader, and finding its best settings |
| [fault-explorer](fault-explorer.md), [independent-check](independent-check.md) | looking for broken promises: with random faults in simulation, and by auditing real processes |
| [soak](soak.md) | what grows in the length of a match |

## About the figures

The entries on the mesh quote runs made while tuning: seed 1, once each, and often of a working tree between two commits. They show why
a choice was made, and differences under about 0.01 are noise. [docs/results.md](../docs/results.md) has figures from named commits, on
other seeds.

A scenario's *short form* has `ramp_s = 20`, `score_from_s = 50` and `duration_s = 110`, with its events twice as close together and
halftime at 60 s. Small runs often had a weaker origin or a shorter delay as well, so that a block has nearly as far to go as in a large one.
