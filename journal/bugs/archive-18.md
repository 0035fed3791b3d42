# archive-18: refilling a blank member's archive cost viewers 40% of the picture

**Found by:** an independent test of the group, on lines of 2.6 times the stream's bitrate.

**Cause:** the member asked for three times the bitrate, whatever the line could carry, and asked the leader if that came first by address.

**Fix:** it asks the leader last. During a match, it rests for three times as long as each segment took to come. It copies nothing while its own log is behind, or the live video is late. A refill during a match therefore takes longer on a narrow or distant line.

**Test:** `TestCopyingGivesWayToTheLiveVideo`.
