# base-4: A crowd was queued while others kept a second layer

**Found by** the independent review of f5c650e.

**Showed.** At a cover of 1.45, over 130 of 148 newcomers were under 99%, and over 100 lost a picture that they had.

**Cause.** The base ranked behind upper layers until it was old. So it was fetched late, and a newcomer's lost to the others' second layer.

**Mended.** The base starts 30 ahead of the other layers and gains faster, whatever the cover. A viewer asks for no upper layer while a block of the base
that is past two thirds of the delay has yet to be asked for. This supersedes what [request-priority](../request-priority.md) says of the base.
From half of the delay, that rule cost `herd` 0.016 more. With no lead, 6 to 14 viewers were still under 99%. A lead of 60 rode out stalls better, but left a barely rich mesh with no second layer at all.

**Cost.** Efficiency where upload is short: see [the results](../../docs/results.md).

**Tests.** `TestSimulatedCrowdGetsTheBaseBeforeOthersGetASecondLayer`, `TestNoUpperLayerIsAskedForWhileOldBaseHasYetToBe`, `TestTheBaseIsAskedForBeforeAnUpperLayerOfItsAge`.
