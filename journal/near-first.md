# Near first

**Decided.** A site fetches as one viewer, and a viewer keeps two parents outside its provider. [The guide](../docs/operators/sites.md) says how to use it, and [the results](../docs/results.md#sites-and-providers) have the figures.

## The problem

The mesh chose parents by lot. Among 20 providers, 0.87 of the video crossed from one to another. Fifty viewers behind one line of 20 Mbps filled it both ways, and their pictures suffered.

## A site is one viewer

Viewers with one label who are a short round trip apart are mates. One of them leads, and is an ordinary viewer of the mesh. Mates serve each other by a second server and pacer.
So the tide, the ladder and admission never hear of the plentiful upload inside, and need no rule about it. A follower's two outside parents are what keeps a liar inside from taking the base.

Three other designs were rejected by reasoning, and not built.

| design | why not |
| --- | --- |
| A hash, or a timer, says who imports each block | Everyone needs working parents outside, and a dead member's blocks are late in every segment. |
| Three importers take a stripe each | Each looks like a viewer with a third of the demand, which misleads the tide. |
| One member imports, and another exports | It is a second election, for nothing that a limit on the lead does not give. |

## Providers

Preferring a near parent when one happened to be free gained nothing: the share that crossed went from 0.157 to 0.156. What counts is who the parents are, and then waiting for a near one when two of them have the block.
With 450 viewers in three providers, the wait took that share from 0.156 and 0.152 to 0.145 and 0.141.

With 2,000 viewers in twenty, it stays at about 0.165, and the target is 0.15. Waiting for a single near holder gave 0.18, and stricter margins for taking far parents gave 0.161 and 0.164.
None was kept.

When providers' uploads were very unequal, the rich kept theirs to themselves, and efficiency fell from 0.862 to 0.805. Those with upload to spare now invite children from other providers, which gives 0.855.
While that settles, quality changes 9 to 11 times a minute.

## Labels cost the door little

A label is 8 bytes of an Introduction, or 16 with providers, and the Hello is no longer than it was. A tracker keeps at most 500 viewers in reach for their sites, and spends at most 2% of its upload on handshakes between mates.
These are from the wire format and the tracker's limits. A visit has not been weighed by the kernel with labels on.

## Guesses that were wrong

| guess | what happened | now |
| --- | --- | --- |
| A short round trip tells an office from a carrier's NAT. | A carrier's viewers can be close, and slow. Their quality fell from 0.83 to 0.60. | The way between mates must prove fast, too. |
| Trust that way until it proves slow. | With the pacer starting at 10 Mbps, 3 runs of 21 lost some of the base. | It starts at 1 Mbps, and nobody leads until it has proved fast. No run then lost any, but efficiency there is 0.015 under that with no labels. |
| A mate answers a probe at once. | A busy lead took 30 to 88 ms, and was taken to be far. | One slow answer does not decide. |
| A new lead knows its download. | It had measured the office's network, and not the line. | It measures again. |
| A lead can draw lots for a contested layer like anyone. | On three seeds of eight, a bad lot kept all fifty from the top layer. | Its chance grows with the square of its mates. |
| A lead has what its line can bring. | Its own download was cut to 1.5 Mbps, and five real viewers on a 200 Mbps line fell from five layers to two. | It is unfit after 6 s of that, and the other four had five again. Its heir stays fit for ten minutes, or a narrow shared line would pass the lead round everyone. |
| One who shares nothing cannot judge its lead, since its own thrift holds it back. | Five behind one sharer with 8 Mbps played 1.4 layers, where release 0.4 gave them 5. Judged by their aim, six of nine left a healthy office as they climbed. | They judge by what they sought of each segment. The five have 5 within a minute, and the nine stay. |
| Name the mates in turn. | A newcomer was led round one clique, and met nobody else. | It hears of the newest, and of one at random. |
| With a CDN, a follower can buy what is late. | All bought at once: 2.96 copies. | The lead buys early: 1.14 to 1.33. |

## Other trials

Each was simulated once or twice during the work, on seeds that were tuned on. `scripts/compare --only sites` runs the saved ones.

| trial | with labels | without |
| --- | --- | --- |
| An office is the whole audience: copies in | 1.1 | 3.79 |
| It arrives in a rush | 1.33 | 4.67 |
| Its line is 3 Mbps: viewers under 99% | 0 | 16 |
| Liars are inside it: copies in | 2.02, and no base lost | |
| Four fifths of it share nothing | 1.23 to 1.46 | |
| The delay is 3 s | 1.38 | |
| Households of a few viewers: efficiency | 0.80 | 0.61 |
| No two of 120 viewers have a label in common: mean efficiency of six seeds | 0.884 | 0.874 |

The last difference is chance. With no topology, four scenarios gave the same bytes of output as before.

## The lab

A shared line is a hub, which takes its packets in order of time, so that a run is the same on any number of cores. That step is serial. A run of `rtc-providers` at full size with no labels, where most packets cross, used 13 cores of 32 and was not finished.
