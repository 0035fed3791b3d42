# feed-stalled-camera: an export said `no holes` with 15 s missing

**Found by** an independent test of the feed, on the real programs.

**How it showed.** A camera stalled behind a plain ffmpeg, which stamps by counting frames. By HLS, passthrough and UDP alike, the export listed nothing.

**Cause.** Since 88a4b5c6, a pause was excused if the source's clock ran on evenly through it. That clock had stood still.

**Mend.** The excuse is undone, and its `place` box has gone. [A sender's clock cannot prove such a pause harmless](../holes-by-the-sources-clock.md#stills-slips-and-pauses).

**Test.** `TestAPauseIsAHoleThoughTheSourcesClockStoodStill`.

**Cost.** A pause that lost nothing is listed again, which is the safe error (`feed-harmless-pause`).
