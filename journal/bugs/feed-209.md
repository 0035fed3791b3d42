# feed-209: cable's subtitles silenced a broadcast, and its MPEG-2 was refused

**Found by** an independent test of the feed.

**Cause.** Types 0x80 and 0x82 were always taken for Blu-ray's sound.

**Mend.** Unless the programme is registered as a disc, 0x80 is pictures, and the others count as empty until a PES packet comes on them.

**Test.** `TestCablesTypesOfTrackAreNotTakenForBluRaysSound`.
