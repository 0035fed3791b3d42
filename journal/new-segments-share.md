# New segments have a share of the origin's upload

**Decided.** Segments in the first quarter of their delay are sure of a share of the origin's offers, ahead of every claim. It is what the upload has beyond 24 copies of the base, up to four fifths. It fades out as the audience shrinks to four times the bases that the origin can send.

**Problem.** In a mesh that is behind, every child claims old blocks, and a claim outranks the second copy of a new one. A trace of a rush showed 1 to 3 copies of each new base, out of 26 to 47. So the mesh stayed behind.

**What it gains by itself.** Simulated: 3,000 tight viewers come to an origin of 24 Mbps in 8 s, with no door. Five fresh seeds:

| | under 99% of the base | watchers short |
| --- | --- | --- |
| before | 1,609, 1,008, 1,079, 1,089, 1,943 | 1,091, 616, 879, 599, 1,220 |
| after | 1,097, 785, 933, 890, 985 | 602, 588, 678, 629, 696 |

It removes the bad runs, and is not the whole cause. On two seeds at 600 viewers, `hostile` and `rtc-exodus` are unchanged to the byte, and `rtc-outage` within 0.001.

Behind the door, on four of those seeds, it takes those under 99% from 255, 105, 221 and 172 to 199, 42, 107 and 98. Watchers short go from 174, 34, 139 and 79 to 123, 2, 37 and 17.

**What failed.**

| tried | result |
| --- | --- |
| A fifth for every origin, however small | Small origins did a little worse in every rush and outage: 13.4% of the base missed in rushes became 14.7%. They have nothing to spare for a second copy. So under 24 bases the order alone decides, and it gives each new block its first copy. |
| The same share whatever the audience | An origin that feeds 32 viewers who share nothing failed 8 of 16 outages, and had failed none. There a copy is never doubled, and the earliest deadline is best. |
| No share until an outage's backlog had been played, and not only until it had spread | That left 4 of 64, and was kept. |
| A share in proportion to the children that upload | That took it to none, but 60 viewers on slow uplinks then failed 18 runs of 20, and had failed none. The comparison by causes caught it, in a cause that had not been thought relevant. The origin was half of their supply, so what matters is the audience's size. |
| The share spent only on the base | Those still failed 14 of 20. |
