# A crowd that comes faster than the news of it

**Superseded** by [places](places.md).

**Decided.** A poor newcomer requests at a lower priority, and queues itself on its second skip; and the tide falls sooner (ba1971f). Those who came
first are then served first whether or not the mesh is full, and the newcomer's own skips, which are never stale, become the signal.

**Problem.** In [the audit](independent-check.md), four fast viewers of 21 are killed, and 30 who bring little or nothing arrive within 5 s. The cover
falls from 4 to 1, and the reading takes 10 s to follow. By then all are in, and everyone misses the base. No threshold helps with a stale figure.

**Options.** A like act in the simulator, with half the crowd at 100 kbit/s and half sharing nothing; the mean of seeds 1 to 12. The last
column is a harsher one, run once: 486 viewers left of 600, and 858 arriving.

| | of the 17 already watching, under 99% | of the 30 newcomers | seeds with none | of the 486 |
| --- | --- | --- | --- | --- |
| admission by the reading alone | 8.3 | 15.5 | 0 | 485 |
| a poor newcomer asks at a lower priority | 0 | 15.3 | 0 | 482 |
| and joins the queue on its second skip | 0 | 0.3 | 8 | 479 |
| **and the tide falls sooner** (ba1971f) | 0 | 0 | 12 | 58 |

Having the tracker count the crowd was not built: it sees no departures, and a viewer that does not know its upload cannot tell it. **A wrong guess**
was that lower priority did nothing. That trial counted everyone under 99% together, and the misses had only moved to newcomers who were not told.

The tide falls sooner in two ways. A parent stops counting towards the supply when it goes quiet, at 1.3 s and not 2.5. And when the aim
falls, older segments give up the layers that they have barely begun. Both help elsewhere too: the worst ten seconds of a short
`fast-exodus` (1,500 viewers) rose from 0.807 to about 0.845 with the first, and 0.874 with both.

**How much to give up.** In a rich mesh every uplink is full of upper layers, so a low priority starves. At the whole penalty, newcomers
to `cup-final` who share nothing played 39% fewer layers; at half of it, 2% fewer. So a roomy mesh halves it.

**Left.** The harsher act still costs those already watching two segments or so: from 58 to 171 of the 486 fell under 99% in runs with
the final rules, and more in some variants. The exodus alone leaves them a second to spare. And the queue swings: as the reading recovers,
most of it comes back in at once and is turned away again. That no longer harms anyone else, but it wastes upload.
