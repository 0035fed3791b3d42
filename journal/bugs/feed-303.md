# feed-303: an export said `no holes` with seconds missing

**Found by** independent tests of the feed and of viewers.

**How it showed.** 2 to 4.5 s were missing after a sender reconnected, ffmpeg was killed, or a playlist gave a 404 or a gap. A take-over between undated encoders could do the same.

**Cause.** The ledger took one feed's consecutive segments to be adjacent, and only a pause of over a quarter of the delay showed in the due times.

**Mend.** Each frame says how far into the source it is, and whatever lies between two that go out is written in the base. The ledger also goes by one feed's timestamps. A take-over with no shared clock is signed as unproved, and streams now have named clocks. A sender that begins again over UDP has lost the time that it was away. See [the design](../holes-by-the-sources-clock.md).

**Test.** `TestTheSegmentsTellOfAllThatLiesBetweenTheirFrames`, `TestWhatALiveFeedLosesBetweenOpeningsIsCounted`, `TestWhatOneFeedsClockSkipsIsSignedWithTheNextSegment`, `TestWhatTheEncoderLeftOutIsListedOnce`, `TestATakeOverAtAnUnknownPointIsNoProof`, `TestTwoReadersOfOneStreamShareAClockUntilItJumps`.

**Cost.** About 50 bytes for each cut, and a CRC of a stream's pictures. A still of over three frames in a file of MPEG-TS or FLV is now listed as lost pictures.
