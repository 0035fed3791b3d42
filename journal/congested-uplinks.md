# An uplink too slow to request

**Decided** (652d811, 690b52e, 56ba848). A viewer whose requests are held up at live parents takes its own uplink for *choked*. It dismisses its
children, blames no parent, answers no handshake, dials only if nearly alone, and asks twice a second for more at once. Others stop naming it. Since
noticing takes seconds, any viewer begins only three dials after its latest answered message.

Of the evidence below, slow handshakes are [no longer used](rule-ablation.md).

**Problem.** The base can be asked for with about 4 kbit/s, yet viewers [throttled](fault-explorer.md) to 10 or 20, or started at 80, lost it
throughout. Their requests queued in their own uplinks, so every parent seemed to fail and was dropped. Each new one cost a handshake, a second of
such a link; one over 0.8 s was doubted, so more began, until sixteen were open and none could finish. In seed 292 such a viewer believed equally
choked parents, and said `off_air` while skips fell due.

| | before (3545051) | after |
| --- | --- | --- |
| Seed 292, with its longest round trip raised by 0 to 47 ms: runs with a skip reported late | 48 of 48 | 0 of 48, and 0 of 200 |
| The same: runs in which a viewer had no picture from ten segments, and was not told `queued` | 42 of 48 | **1 of 200** |
| `scenarios/extra/choke.toml` at 1,000 viewers: under 99% | 3 | 0 |

Two rules in that table are **superseded by [asking a tracker](pause-detection.md)**: `off_air` took the origin or up to three answering parents as
witnesses, at the price of skipping up to 30 s after a pause, and was never said against a proven parent's newer manifest. With the round trip raised
by 0 to 299 ms, 11 of 300 runs had a violation at 22722d7, and 3 with that last rule: at 15 kbit/s, after an outage of 8 s, two went untold for ten
segments of 250 ms, and two reported skips up to 1.5 s late.

## Before it notices

Under about 20 kbit/s a viewer still lost up to ten seconds (seed 441), and one that joined at 80 believing 640 could lack parents (733, 1936). Before
noticing, it began a dozen handshakes, four seconds of an uplink of 18 kbit/s. And it noticed only by manifests, late adverts and slow handshakes, and
an outage has no manifests. So 56ba848 added the limit on dials, and made any overdue request a witness.

| on 12 hard scenarios, 8 runs each | failed |
| --- | --- |
| neither | 38 |
| the limit on dials alone | 38 |
| both | **22** |

On 162 runs, taking the limit out again raised failures from 10 to 21, so each needs the other.

| what failed | how |
| --- | --- |
| Three parents for any viewer with a low estimate | Estimates are often too low, and three slow parents cannot supply the base. It is five, and ends soon after the choke |
| Handshakes charged in time, at the estimate of the moment | Sixteen, just after a cut, barred dialling for over a minute. They are now counted |
| Waiting longer for a handshake after a slow one | 59 of 336 hard runs failed, against 58 |
| Crediting bytes that overtake a block | 105 of 395, against 106 |
| Budgeting dials by the last measured upload | 10 failed, against 6. Never committed |
| Taking a choke as a sign that the broadcast goes on | Two liars could fake it ([finding G](independent-check.md#findings)) |
| Any two parents as witnesses | Two that crashed together passed. Each must now be heard from after the request (f360527) |
| Turning down a tracker that names the newest segment, our first idea | We thought that a Hello would wait in the same five seconds of queue. [It was later built](pause-detection.md) |
