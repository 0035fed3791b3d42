# door-pages: a tracker kept a copy of the page for each rendition

**Found by** an independent test of the limits. With 120 renditions and no viewers, a tracker held over 1 GB.

**Cause.** Each stream's service unpacked the page, at 9 MB.

**Mend.** They share one. The same tracker now holds 108 MB. It costs nothing.

**Test.** `TestAnotherStreamCostsATrackerNoCopyOfThePage`.
