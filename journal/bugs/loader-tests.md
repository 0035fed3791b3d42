# loader-tests: the loader's tests failed on a busy host

**Found by** a run of CI. video.js "was given other bytes" as its watermark began, and hls.js found fault with a playlist of parts.

**Cause.** The test chose a file three seconds ahead, and then wrote 560 marked copies for each viewer in turn, video.js last. On a slow disk that viewer had been sent the unmarked file before its copy existed, and was judged against the copy. Writing took 3.4 s on a busy machine here. With a pause added, the old test failed in just that way, and each file in question had the hash of the unmarked one. The loader was not at fault. The mark was a bit of the coded picture, which a decoder sometimes refused. And the playlist of parts ended with a whole segment, which hls.js 1.7 takes for a mismatch at a reload. With DRM, video.js also empties its own buffer at some changes of rendition, which is a stall only if refilling is slow.

**Mend.** The copies are written first, and put in place while the packager lists nothing. The mark is in a header. The last segment has only its part. The page turns that habit of video.js off. The loader also now refuses a file whose ranges had two ETags.

**Test.** `TestTheLoaderGivesNobodyWhatTheirCDNWouldNot`, `TestTheLoaderStandsAsideForLowLatencyPartsAndACDNWithNoRanges`.
