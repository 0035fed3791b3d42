# K28: a relay that overstated its upload cost its viewers segments

**What was open here is mended by [relay-over-https](../relay-over-https.md).**

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** A relay that said 15 Mbps, on a link of 3.5, took 24 viewers where it could carry 15. Those whom it kept skipped up to 25 s before it had queued the rest.

**Cause.** It learned better only as segments fell due, when its viewers had nothing left in hand. And it took whatever the kernel had accepted for delivered, which was about a base for each child.

**Mend.** It counts what TCP has acknowledged. A child now goes without once a base has been on offer for a quarter of the delay, while it gets less than the base's rate: a newcomer that is catching up gets more.
The relay then keeps nine tenths of what the link carried in the last two segments, stops upper layers, and raises that if the link proves better. A link that has only paused is no strain.
It resets the sockets of those that it puts out, if their backlog would take the link, and they go to the head of the queue. The old judgement, when a segment is due, remains behind this.

**Tests.** `TestARelayThatOverstatesItsUploadCostsItsFirstViewersNothing`, which now has whole viewers on a shared link. In its first form the losers were drawn whatever the relay did.
Also `TestALinkThatPausesCostsARelayNoPlaces` and `TestViewersWithNarrowDownloadsAreNoStrain`. On the real link above, the relay kept 14, and none of those skipped, through its later trial of more places too.
With 17 viewers, the first lost its place in that trial: its socket stalled, and it was taken for idle. That is mended in [relay-9](relay-9.md), and in a new run none of the first 14 skipped.
The kernel's count has `TestWhatAClientHasNotTakenIsUndeliveredAndIsLostByAnAbort`. An outage could pass for a strain: [relay-11](relay-11.md). So could children who were fed by the mesh, or cut off: [relay-13](relay-13.md).

**Cost, and limits.** In a rush, a newcomer may get one picture and then be queued. The kernel is asked only on Linux, and says nothing of what lies beyond a proxy: with that count alone, a first try at this mend kept too many.
In 5 of 16 runs there, on a very busy machine, one to three of the later among those 14 skipped for up to 10 s as the link filled.
Behind nginx on the same link, with 24 viewers, the first seven skipped nothing, and the eighth was out for 9 s. A relay that was stopped for 100 ms in every 104 or so cost 20 viewers only upper layers.

**Few viewers, or under an eighth.** It took four children to show a strain, and a relay kept four places, or an eighth, whatever it saw, since a strain can be [feigned](K42.md). Beyond those limits all skipped.
Now, if no source keeps up while the link carries three quarters of the most that it has served, those who went without are held to what it carries, down to one place. Feigning that binds only the feigners.
Two or three count only if those who would be kept had their last base on time, since one whose own download is too slow must not put out another ([relay-52](relay-52.md) adds to that).
The tests are `TestAStrainOfThreeViewersOrUnderAnEighthOfThePlacesCostsTheFirstNothing`, `TestALinkThatDipsToATricklePutsNobodyOutOfAnEighthOfThePlaces` and `TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadIsTooSlow`.
The cost: if the only two or three viewers' own links all sag a little at once, the latest is queued for a minute. With a link of 2.2 bases for two viewers and a third, the two still lost 60 segments on one seed of six.

**Open.** Strangers to the strain are still let in up to an eighth of the places, and each takes its part of the link for some seconds. So a steady stream of them costs the first viewers.
Shutting them out would let four feigners close a relay. `TestASteadyStreamOfNewcomersToALinkOfUnderAnEighthCostsTheFirstNothing` is expected to fail.
A link that falls far under what it has served is taken for a dip, and keeps its eighth: going by it would queue nearly everyone for minutes after a dip of seconds. `TestALinkThatFallsUnderAnEighthForGoodStillServesItsFirstViewer` is expected to fail.
