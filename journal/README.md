# Journal

Each key decision has a file here, which gives the problem, the options with their numbers, and what failed. An entry tells how things stood
when it was written, so it may name code that has since been removed. [docs/architecture.md](../docs/architecture.md) says how things stand now,
and defines the words used here. [docs/lab.md](../docs/lab.md) defines the scenarios and the figures.

If you read only three, read [spending-packets](spending-packets.md), [tide](tide.md) and [priority](priority.md).

## The design

| entry | the question that it answers |
| --- | --- |
| [pull](pull.md) | Why do viewers ask for each block, and not have it pushed to them? |
| [one-core](one-core.md) | Why do the simulator, the native viewer and the page run the same code? |
| [literature](literature.md) | What did we take from three published designs, and what did we leave? |
| [blocks](blocks.md) | How finely is a layer cut? |
| [parents](parents.md) | How many neighbours should a viewer have? |
| [tide](tide.md) | How does a viewer decide how many layers to fetch? |
| [priority](priority.md) | What does it ask for first, and why does "the most urgent" collapse a mesh that is short of upload? |
| [tracker](tracker.md) | How can one tracker introduce and count an audience of any size? |
| [census](census.md) | How can the operator's figures be prompt, and proof against a few liars? |
| [phantoms](phantoms.md) | How does a newcomer find real viewers in a tracker full of false ones? |
| [what-earns-its-place](what-earns-its-place.md) | Should we keep the mechanisms that moved no score when they were switched off? |

## The real wire

| entry | the question that it answers |
| --- | --- |
| [webrtc-wire](webrtc-wire.md) | Why did the simulator say 0.93 when real viewers got 0.76? |
| [spending-packets](spending-packets.md) | Where did the upload go, and what won it back? |
| [standing-requests](standing-requests.md) | Why not ask a parent once for a whole stripe? |

## When upload is short

| entry | the question that it answers |
| --- | --- |
| [admission](admission.md) | Who watches, and who is queued? |
| [admission-on-webrtc](admission-on-webrtc.md) | Who still missed the base on the new wire, and why? |
| [last-few](last-few.md) | Why did a handful of viewers in 400,000 still miss the base? |
| [kick-off](kick-off.md) | How do 1,100 browsers a second fit through one origin? |
| [crowds](crowds.md) | What happens when a crowd arrives before anyone can tell that the mesh is full? |
| [allowance](allowance.md) | How much may a viewer who shares nothing spend on finding parents? |

## Liars

| entry | the question that it answers |
| --- | --- |
| [tide-of-measurements](tide-of-measurements.md) | How could a fifth of the audience talk the tide down, and what stops them now? |
| [seeding](seeding.md) | How does the origin spend its few copies, when some who take them pass nothing on? |
| [needs](needs.md) | Why does it ask the viewers that it feeds what they lack? |
| [places](places.md) | Who gets to be one of those viewers? |
| [price-of-priority](price-of-priority.md) | What stops a viewer that asks for everything, at top priority? |
| [public-port](public-port.md) | How does a flood get no more than its share of the origin? |
| [sitters](sitters.md) | How does a viewer tell parents who keep back manifests from an uplink of its own that is choked? |

## Bad networks

| entry | the question that it answers |
| --- | --- |
| [measuring-links](measuring-links.md) | How does a viewer find out what its links carry? |
| [real-uplinks](real-uplinks.md) | Does that work behind real NATs, and uplinks shaped by the kernel? |
| [choked-uplinks](choked-uplinks.md) | How does it keep the picture when its uplink falls to 15 kbps? |
| [off-air](off-air.md) | How does it tell a broadcast that has stopped from one that no longer arrives, and learn the time over a slow path? |
| [evidence](evidence.md) | Why does it now wait and say so, where it used to guess the time, or whether there was a pause? |
| [islands](islands.md) | How does the mesh join up again after the network has been split? |

## The programs

| entry | the question that it answers |
| --- | --- |
| [saving-segments](saving-segments.md) | How does the origin save a segment, and choose when it is due? |
| [old-disk](old-disk.md) | How does it avoid using a number twice, if it comes back with an old or empty disk? |
| [webrtc-transport](webrtc-transport.md) | How do two nodes meet, and prove who they are? |
| [renditions](renditions.md) | Why is each layer a whole picture in H.264, and what does that cost in CPU and delay? |
| [layered-video](layered-video.md) | How did release 0.1 make VP9 in layers, and play it in ordinary players? |
| [browser-peer](browser-peer.md) | What does it take to run a viewer in a browser tab? |

## The evidence

| entry | the question that it answers |
| --- | --- |
| [00-baseline](00-baseline.md) | How good was the first version that worked? |
| [anchors](anchors.md) | How do the three published designs fare on this mesh? |
| [comparison](comparison.md) | How did we find p2p-media-loader's best settings, and keep the race fair? |
| [simulator](simulator.md) | How does virtual time run on many cores, and give the same result on any number? |
| [records](records.md) | What does a run leave behind, and how is it scored? |
| [swarm](swarm.md) | How are thousands of viewers emulated on real sockets? |
| [many-machines](many-machines.md) | What went wrong in spreading them over many machines? |
| [fault-explorer](fault-explorer.md) | Which promises did random faults break in simulation, and what mended them? |
| [independent-check](independent-check.md) | What did reviewers who had not written the code find, in it and in real processes? |
| [soak](soak.md) | What grows in the length of a match? |

## About the figures

Most figures here are from runs made while tuning. Unless an entry says otherwise, each is from one run on seed 1, often of uncommitted code.
They show why a choice was made, and differences in efficiency of under about 0.01 are noise. [docs/results.md](../docs/results.md) has figures
from named commits, on other seeds.

Two terms recur:

- A scenario's *short form* has `ramp_s = 20`, `score_from_s = 50` and `duration_s = 110`, with its events twice as close together and
  halftime at 60 s. Small runs often had a weaker origin or a shorter delay as well, so that a block has nearly as far to go as in a large one.
- *Hard runs* are scenarios that had failed in [the fault explorer](fault-explorer.md#the-last-44), each run several times with slightly
  different round trips.
