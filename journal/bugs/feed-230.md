# feed-230: a live feed stayed silent if its sound's decoder hung

**Found by** looking for the mistake of [feed-227](feed-227.md) elsewhere.

**Cause.** Nothing watched that decoder. One of MP4 was not even replaced when it was killed.

**Mend.** One that leaves its input unread through 4 s of silence is replaced. A decoder of MP4 begins again at the next fragment.

**Test.** `TestALiveFeedsSoundReturnsThoughItsDecoderFails`.
