# lone-usurper: a liar who leads the whole audience holds it to the base (open)

**Found by** the project's own simulation of [sites](../near-first.md).

**Cause.** A follower judges its lead by what its parents outside say that anyone gets. If the site is the whole audience, it has none.

**Tried** (commit fbca3df9). Twelve simulated viewers for 300 s, on six seeds. The figure is the efficiency.

| | a liar leads | honest, a line of 0.8 Mbps | honest, 1.1 Mbps |
| --- | --- | --- | --- |
| As it is | 0.51 | 0.42 | 0.50 |
| With no word from outside, a follower expects every layer | 0.85 | 0.23 | 0.45 |

That punishes an honest lead behind a narrow line, which takes no attacker, so it was not kept. Going by the origin's report changed nothing, presumably because followers are not its children.
A mend needs followers to see the queue on their line, as they would if the origin were a parent in reserve.

**Test.** `TestALiarWhoLeadsTheWholeAudienceCannotHoldItToTheBase` is expected to fail.
