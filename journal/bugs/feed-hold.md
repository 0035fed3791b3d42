# feed-hold: one late commentary delayed everybody for good

**Found by** an independent test of the feed, on the real programs.

**How it showed.** A commentary was held up once for 4 s, and the broadcast stayed 4 s behind its feed. With `low_delay`, 30 pictures were dropped too.

**Cause.** Since 88a4b5c6, pictures were held back by the greatest lag that any sound had ever had.

**Mend.** The hold is undone. To go by the main sound alone would have left three faults: one hiccup of that would still last for good, `low_delay` takes
the hold for a stall, and [its pause moves a match's edge](feed-hold-match.md). To let the lag fall would send the held pictures in a rush.
Neither was built. A hold should be known before the first picture goes out.

**Test.** `TestNoPictureIsKeptFromItsDecoderForLateSound`.

**Cost.** Sound that is muxed over 2 s behind is silent again, with a warning, as in 0.5 (`feed-late-sound`). That takes an odd sender, and shows at the first trial.
