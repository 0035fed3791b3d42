# base-200: the origin took its children's narrow downloads for its own line

**Found by** an independent test of the base, on real processes.

**How it showed.** Six viewers with 650 kbit/s brought a 60 Mbit/s origin down to 1.6. Its page hung, and healthy newcomers waited up to 37 s. Eleven viewers on thin links never recovered.

**Cause.** The origin's bursts overflowed every child's buffer, so all of them reported late blocks, as they do when its own line is full.

**Fix.** Such a child now states a pace, so its blocks are not late. If its other parents' frames are late too, it says so and is not counted. See [Whose link is narrow](../whose-link-is-narrow.md).

**Tests.** `TestChildrenWhoKnowThatTheirOwnDownloadsAreFullDoNotLowerTheUpload` and `TestSimulatedFewViewersOnThinLinksRecoverBesideAnAmpleOrigin`.

**Open.** Children who lie, or have yet to find out, can still lower the upload ([base-50](base-50.md)).
