# feed-310: a change of size in MPEG-TS lost a picture, and a change to interlaced HEVC half the frame

**Found by** real runs with a backup variant; both were known limits.

**How it showed.** One picture was lost at each change of variant or advert of another size.

**Cause.** ffmpeg rebuilds its filters, and drops the picture that the deinterlacer holds. It does not see HEVC's field flag at all.

**Mend.** Each parameter set is read on the way in, and another shape gets another decoder.

**Test.** `TestNoPictureIsLostWhenTheSizeChanges`, `TestInterlacedHEVCFillsTheFrame`.

**Cost.** A picture of under 2 KB waits for the next. A new decoder takes up to half a second of a live stream to start.
