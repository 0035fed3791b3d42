# feed-20: a playlist that had once fallen behind lost half its video from then on

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-13](feed-13.md), which caused it.

**How it showed.** A live playlist listed five segments of 2 s. After one pause of 8 s, 2 s played and 2 to 4 s were frozen and silent, by turns, for good. Nothing was logged. A list of three did so with no fault at all.

**Cause.** The encoder fell off the old end of the list. ffmpeg skipped what had expired, but a gap of under 10 s was played out in real time, which left the encoder as far behind as before.

**Mend.** In a playlist, 0.8 s with neither pictures nor sound is closed up. In seven real runs, with lists of three to six segments, it then lost video at most twice.

**Test.** `TestAPlaylistsLostSegmentIsNotWaitedOut`.

**Cost, and limit.** A playlist with no sound has its stills cut short. One whose sound is in segments of its own gains only when both miss the same time.
