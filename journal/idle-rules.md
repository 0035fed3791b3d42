# Rules that moved no rate

**Decided.** Six rules of the seeder, the tide and quality are deleted.

**Method.** Fifteen rules were switched off in the pattern of a Hadamard matrix of 16 rows, each row built with an overlay as `scripts/ablate` does. Each rule is then off in eight runs and on in eight,
so sixteen runs measure all fifteen. One design ran four short scenarios at 300 viewers: lopsided, a delay of 3 s, an outage, and the end of an exodus. Others ran 20 to 60 of the explorer's trials,
where the noise in the mean of ln(1 + misses) was about 0.05. All are simulated.

| deleted | efficiency without it, over the four scenarios | ln(1 + misses) without it |
| --- | --- | --- |
| The origin's lasting children count as five times as fast | 0.000 to +0.010 | +0.02, with the next |
| The origin's children ignore their time in hand | −0.005 to 0.000 | |
| A top layer that is missed in a quarter of the segments is given up | 0.000 to +0.002 | −0.04 |
| Childless newcomers' promises count toward the supply | −0.001 to 0.000 | +0.04 |
| Parents that lack the upper layers are left out of the lateness | −0.002 to +0.014 | not run |
| An offer that others have declined is charged less | not run | −0.05 |

| kept | without it |
| --- | --- |
| Stranded upload is counted as demand | −0.010 to −0.018, and up to five more changes a minute |
| Six more parents in a lopsided mesh | −0.026 there |
| The damper's hold | −0.011 in the lopsided mesh |
| `missCost` | +0.017 after an outage, but −0.005 in small audiences |
| Fewer layers while the base in hand is short | +0.09 in ln(1 + misses) |
| No sample of the supply is taken while the origin is away | −0.06 in ln(1 + misses), so it was deleted. An audience that shares nothing then read a cover of 0.35 after an outage, and missed the base, so it was put back |
| The few children who want upper layers are spared the base | No honest run moved, so it was deleted. Thirty liars at a 4 Mbps origin then took pictures in 4 runs of 60, against none, so it was put back |
| More offers and children while the origin is idle | No honest run moved, but children who decline everything leave over half of its upload idle |

The rules for a fallen line, a frozen clock, kept places, sources and witnesses were not switched off. These runs do not contain the faults that they answer, so the result would have said nothing.
