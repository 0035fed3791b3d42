# mesh-housemate: a second viewer in a home cut a sharer's upload to 30%

**Found** by an independent test of viewers. Two sharers with limits of 10 Mbps each had a housemate, and others were queued at a cover of 1.9.

**Cause.** A limit was split once and for all: 60% for mates, 30% for the rest, however little the mates took.

| option | verdict |
| --- | --- |
| Size the mates' part by their number, or let it grow with use | Not built. That part also caps the rate at which the way is measured, so the sharer could never prove it fast, and lead. |
| Offer outsiders what the mates have lately left | Right on average. But a mate that arrives could take the sum to 1.5 times the limit for a second or two. |
| **That, and charge both ways to one bucket, for which only outsiders wait** | Taken. |

**Result.** As real processes, the two sharers sent 8.2 and 8.3 Mbps, and all sixteen viewers had the base.

**Tests:** `TestAMateTakesFromALimitOnlyWhatItIsSent` and `TestALimitCoversWhatLeavesByAnotherWay`.
