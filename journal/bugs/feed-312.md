# feed-312: ffmpeg's encrypted `single_file` playlist could not be followed

**Found by** an independent test of the feed. It was listed as a limit.

**How it showed.** The server answered 416 for each segment until that had expired.

**Cause.** ffmpeg lists each range at once, but buffers its file. In a run of 7 s at 55 kbps, the file was empty until the end.

**Mend.** A range that has yet to be written is kept after it has slid out of the list.

**Test.** `TestRangesThatAreListedLongBeforeTheyAreWrittenAreAllHad`.

**Cost.** Such a feed comes in bursts, as from a cache, and is as late as its file.
