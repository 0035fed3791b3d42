# A crowd that comes faster than the news of it

**Problem.** In the [independent check](independent-check.md), four fast viewers of 21 are killed, and 30 who bring little or nothing arrive
within 5 s. The cover falls from 4 to 1, and the reading takes 10 s to follow. By then all have been let in, and everyone misses the base.
No threshold helps, since the figure that it is applied to is stale.

**Options.** A like act in the simulator, with half the crowd at 100 kbit/s and half sharing nothing; the mean of seeds 1 to 12. The last
column is a harsher one, run once: 486 viewers left of 600, and 858 arriving.

| | of the 17 already watching, under 99% | of the 30 newcomers | seeds with none | of the 486 |
| --- | --- | --- | --- | --- |
| admission by the reading alone | 8.3 | 15.5 | 0 | 485 |
| a poor newcomer asks at a lower priority | 0 | 15.3 | 0 | 482 |
| and joins the queue on its second skip | 0 | 0.3 | 8 | 479 |
| **and the tide falls sooner** (ba1971f) | 0 | 0 | 12 | 58 |

The tracker could count the crowd as it comes. We did not build that: it sees no departures, which are half of this act, and a viewer
that does not know its upload cannot tell it.

Priority avoids the question. Whether or not the mesh is full, those who were there first are served first, so the newcomer's own skips
become the signal, and they are never stale. An earlier trial of lower priority had shown nothing, because it counted everyone under 99%
together: the misses had only moved to the newcomers, who stayed on and were not told.

The tide falls sooner in two ways. A parent stops counting towards the supply when it goes quiet, at 1.3 s and not 2.5. And when the aim
falls, older segments give up the layers that they have barely begun. Both help elsewhere too: the worst ten seconds of a short
`fast-exodus` (1,500 viewers) rose from 0.807 to about 0.845 with the first, and 0.874 with both.

**How much to give up.** In a rich mesh every uplink is full of upper layers, so a low priority starves. At the whole penalty, newcomers
to `cup-final` who share nothing played 39% fewer layers; at half of it, 2% fewer. So a roomy mesh halves it.

**Left.** The harsher act still costs those already watching two segments or so: from 58 to 171 of the 486 fell under 99% in runs with
the final rules, and more in some variants. The exodus alone leaves them a second to spare. And the queue swings: as the reading recovers,
most of it comes back in at once and is turned away again. That no longer harms anyone else, but it wastes upload.
