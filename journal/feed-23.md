# feed-23: a playlist of MP4 segments lost much of its sound (partly open)

**Found by** an independent tester of the mends to [feed-20](feed-20.md) and its neighbours. It is older than those.

**How it showed.** Of a healthy live HLS source with MP4 segments of 6 s, 12 beeps in 40 were heard. With segments of 2 s there was a short hole in each. Nothing was logged.

**Cause.** ffmpeg reads all the pictures of such a segment before any of its sound, and pictures waited only 1.75 s for theirs.

**Mend.** Once a playlist's sound has come too late, its pictures wait that much longer. The next segment is then decoded while the last frames of this one play. The same run had 36 beeps, and every picture.

**Test.** `TestAPlaylistOfMP4FragmentsKeepsItsSound`.

**Cost.** Such a source keeps a segment of raw pictures in memory, and up to 120 more: by reckoning, about 1 GB for 6 s of 1080p at 30 a second. If its sound stops, the pictures wait that much longer, once.

**Open.** The lag is learnt by losing sound, so the first segment begins in silence: `TestAPlaylistOfMP4FragmentsHasSoundFromItsStart` is expected to fail. To wait 12 s from the start would cost
every playlist with an empty sound track gigabytes. By the code, a playlist on disk and segments of over 12 s are not mended, nor is a fragmented film from a server that cannot seek. Those were not run.
