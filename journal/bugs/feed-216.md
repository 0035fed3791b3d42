# feed-216: a killed or hung decoder lost the rest of a film

**Found by** an independent test of the feed.

**Cause.** Any end was taken for the end of the film.

**Mend.** It is decoded again, and the frames that have gone out are passed over. A decoder of sound that hangs is still only reported, as a feed with no sound. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestAFilmGoesOnFromWhereItsDecoderFailed`.
