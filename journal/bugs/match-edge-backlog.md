# match-edge-backlog: a stall across `match end` left pictures in neither match, and in no hole

**Found** by a test of the feed: UDP was held up for 5 s, and then came at once. Pictures 225 to 324 were in neither export. A stall of 1.9 s that drained at three times real time lost a second under `no holes`.

**Causes.** A feed is opened again after 4 s of silence, and whatever came at once then was dated by the opening, in case it was a short recording. So four segments had one date.
And any date is only an upper bound, which is too late until all of a backlog has come. The ledger took it for exact, and closed the match as whole.

**Fix.** A stream whose clock has run on from the last opening keeps its backlog's age. The ledger still keeps a segment out of a match by its date, but reckons how far the match has got
by the feed's last punctual segment and its lateness since. So the match stays open for more, and whatever does not come is a hole at its end.

**Set aside.** To admit segments by that reckoning too would lose less. But a feed that has lost some of its input is late by that much, and video from after the end would go on air.

| stall, and rate of draining | before | after |
| --- | --- | --- |
| 5 s, 20 times | 4 s missing at the end, unlisted | the match reaches its end |
| 1.9 s, 3 times | 1 s missing, `no holes` | whole |
| 3.5 s, 3 times | 1.5 s missing at the end, unlisted | listed |

**Cost.** The stall itself is still listed too (`feed-harmless-pause`), so the holes can add up to more than is missing. A backlog that drains at under 1.33 times real time is not seen to be one.

**Tests:** `TestABacklogKeepsItsAgeThoughItsFeedWasOpenedAgain`, `TestABacklogWhoseDatesAreTooLateDoesNotSealAMatchAsWhole`.
