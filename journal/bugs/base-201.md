# base-201: narrow downloads lost the base to their parents' bursts

**Found by** an independent test of the base, on real processes, and by the explorer.

**How it showed.** Twenty viewers with 650 kbit/s behind 60 ms of buffer missed 29 to 69% of a 400 kbit/s base, at a cover of 10.

**Cause.** A parent sent at its own rate, in slices as large as the child's buffer. The child looked only for a standing queue, which such a buffer cannot hold.

**Fix.** The child detects the loss and tells its parents a pace. See [Whose link is narrow](../whose-link-is-narrow.md).

**Open** (base-60). A viewer whose parents are all slow may blame their uplinks, and stay dark for a minute: eleven simulated viewers on thin links have 0.84 to 1.00 of the base on eight seeds, where they had 0.34. Downloads under 350 kbit/s behind a short buffer still miss much, and others can miss a few segments in their first 20 s.

**Later.** A trace showed the pace growing to five times the link while the viewer was dark, and a limit lapsing while blocks waited for repairs. Neither happens now.
On six seeds of `thin-links`, the base on time rose from 0.94 to 0.98. The two were not measured apart on the same seeds. `TestSimulatedNarrowDownloadsBehindShortBuffersGetTheBase` now passes.
Having a narrow newcomer leave all that was due in its first 8 s was tried. It delayed a first picture from 3 s to 8.6 s, and missed more of the base in two audiences of six.

**Tests.** `TestSimulatedNarrowDownloadsDoNotStarveEachOther` and `TestAChildIsSentSinglePacketsAtItsPaceAndHoldsNobodyUp`.

**Later still.** Most of what was left came from staking many blocks on one repair, and from a newcomer's first burst. [A mend of that](../shown-capacity.md) was undone with its neighbours, and should be tried by itself.
