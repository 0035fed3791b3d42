# export-base-size: An export that began between key frames was scaled to the base

**Found** by an independent test of the operator's tools, in 10 of 16 matches that followed other video at once.

**Cause.** The upper layers have a key frame every two seconds. Before the first, the file had the base, and ffmpeg takes the first picture's size for the whole film's.

**Fix.** The file begins at the key frame before the match, and its edit list hides those pictures. It has no sound or subtitles of them. The first second is now sharp too.

A first attempt passed its test and failed the real case: the ledger begins a new run with each match, so a playhead will not go on across it. The export now goes by the places in the group, and the due times.

That left 2 of 8, whose key frame had fallen between two matches, and was never broadcast. Such a file, or one that begins after a hole, now opens with a black picture of the full size, for 1/90,000 s.

**Not built.** Having the ledger wait for the next key frame would lose up to a second of the match. Declaring a larger size does nothing, since ffmpeg goes by the first picture that it decodes. Leaving out the first segment would lose video.

**Cost.** The file holds under two seconds of pictures that were broadcast before the match, which a tool that ignores edit lists shows. In the second case the file has one more picture than was broadcast.

**Tests:** `TestAMatchThatBeginsBetweenKeyFramesHasItsOwnPicturesAtFullSizeFromTheFirst`, `TestAMatchWhoseKeyFrameWasNotKeptIsStillConvertedAtFullSize`.
