# Full parents

**Decided.** A viewer takes any child to whom it could give the whole stream, however rich its own parents are. And one that has its 250 children, but upload for more,
dismisses one at random for a viewer with fewer than seven parents. Both rules for turning a child away had assumed that others would have room, which is not so where a few relays have most of the upload.

## An idle relay turned everyone away

`TestAViewerGoesBackToTheMeshWhenItCan` sometimes gave up after 60 s. `Config.Parted` showed both relays dismissing the viewer several times a second. A viewer refuses a child when its share
would be under 0.6 of its parents', and a relay's parents were an idle origin and the other relay. Real programs on loopback, 60 copies side by side:

| | back in the mesh after | over 16 s | not in 60 s |
| --- | --- | --- | --- |
| before | 12 to 51 s | 15 | 1 |
| after | 12 to 15 s | 0 | 0 |

## Places ran out before upload did

25 relays have 6,250 places, and 1,000 viewers would like 16 parents each. Those who came first took them, and later ones starved without being queued, with half of the upload idle.
Simulated, by `scripts/refusals 90 25 --viewers 1000`:

| option | under 99% of the base | mean kbps | first picture, 99th percentile |
| --- | --- | --- | --- |
| as it was | 154 | 2,057 | never |
| trackers do not name those who refuse: the first guess | 177 | 2,207 | never |
| 1,000 children | 0 | 2,098 | 4.6 s |
| make room for a viewer with under 4 parents | 0 | 1,649 | 6.2 s |
| under 6 | 0 | 1,806 | 6.4 s |
| under 7: kept | 2 | 1,698 | 13.4 s |

More children did best here, but only moves the limit: a relay of 900 Mbps would meet it again, and a browser allows 500 connections. A higher limit for relays alone is worth adding, and was not built.
On the five runs below, 6 and 7 left about as many short of the base (6 and 6), and 7 played 10% more.

| refusing, relays, `--seed` | under 99%, before | after | mean kbps, before | after | 99th percentile, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 75%, 10, 7 | 3 | 0 | 1,521 | 1,587 | 21 s | 8 s |
| 75%, 20, 7 | 31 | 3 | 2,226 | 1,552 | 28 s | 14 s |
| 75%, 20, 8 | 25 | 3 | 2,141 | 2,281 | 38 s | 13 s |
| 90%, 25, 7 | 151 | 0 | 2,324 | 2,126 | never | 6 s |
| 90%, 25, 8 | 91 | 0 | 1,742 | 2,086 | never | 8 s |

So the third promise is still missed for a few, and quality fell by up to 30% in some runs. Neither is explained. `rtc-match-day`, `rtc-cup-final` and `rtc-overload` score the same as before at 1,000 viewers.
Anyone can claim to be needy, so a child is safe for its first 10 s. No attack on that has been tried.

## Left: a host that is short of CPU

The base is no longer paused: see [base-1](bugs/base-1.md).

With eight copies of the relay's tests on two cores, under the race detector, a third to a half of them skip segments. Every frame is then late, so the viewer takes its download to be full, lowers its estimate to the base's rate,
and goes on pausing for a queue to drain that is not there. Without those pauses at the lowest estimate, skips came singly and not in runs of up to nine, but 4 tests of 12 still failed, against 6. That was not kept.
`make test` runs these tests apart from those that fill every core.
