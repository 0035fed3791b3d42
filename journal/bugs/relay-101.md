# relay-101: under a flood, a full relay's viewers can miss the base after an outage

**Mended by [relay-over-https](../relay-over-https.md).**

**Found by** a model's independent test of the mend to [relay-100](relay-100.md).

**How it shows.** A relay of 4 Mbps has its 7 places taken, and is flooded from 80 to 1,000 addresses. The origin is killed for 6 s, and later for 13. A few viewers then say `not_receiving`, and miss up to about 13 s. With no flood, or no outage, none did.

| runs with a viewer under 99% | before that mend | with it |
| --- | --- | --- |
| segments at the ladder's rate | 4 of 10 | 1 of 10 |
| 7% over | 1 of 1 | 0 of 1 |
| 15% over, which [an encoder must not be](../../docs/developers/ingest.md) | 0 of 5 | 3 of 6 |

So that mend helps within the rules, and stays, though it probably brought the last row.

**Cause.** Not traced. **Tried.** Moving a turn that is waiting back to the reserved lane: two runs of three still failed.

**Test.** None.
