# feed-25: a second gap in a playlist's sound stopped its pictures

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-23](feed-23.md), which caused it.

**How it showed.** A live HLS source with segments of 2 s had every picture, but no sound from 12 to 20 s, or from 28 to 42 s. With MP4 segments, its viewer had no picture for 8 s in the second gap,
and was 10 s further behind from then on. With transport streams it fell 3 or 4 s behind. Nothing was logged. Each was so in both of two runs. With one gap, or before that mend, neither was.

**Cause.** ffmpeg gives up the last sound before a gap only when the sound returns. `noteSound` took that for sound that lags by the whole gap, and the lag never falls. So pictures waited that long at the next gap.

**Mend.** A lag is believed only once the late sound has gone on for a second, with no break as long. At first any break of a quarter of a second counted, and another
model found that sound with a hole in every second then brought feed-23 back.

**Test.** `TestAGapInAPlaylistsSoundDoesNotHoldUpItsPicturesAtTheNext`, `TestShortHolesInAPlaylistsSoundDoNotHideItsLag`.
