# export-opener: an export had 1,001 pictures for 40 s at 25 a second (open)

**Found** by a siege, in one export of six. A take-over was suspected, and the same seed did not show it again.

**Cause.** It needs no fault. Of six matches that each began 0.2 s after the last had ended, one had 151 pictures for 6 s. The first lasted 4 µs: it is [the black one](export-base-size.md)
that gives the file its size. Of 30 matches after breaks of 0.6 s or more, none had it, since an encoder that is turned away makes a key frame in every segment.
Nothing of the match is lost or repeated.

**Not fixed.** Without that picture, tools scale the whole film to the base. To wait for a key frame would lose up to a second of the match. The manual now tells of it.

**Test:** `TestAMatchWhoseKeyFrameWasNotBroadcastHasOnlyItsOwnPictures`, which is expected to fail.
