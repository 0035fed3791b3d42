# relay-5: HLS times jumped, unmarked, at a change of frame rate

*Superseded by [hls-from-manifests](../hls-from-manifests.md). The tests named here went with the rules that they tested.*

**Found by** the independent review of f5c650e.

**How it showed.** Ten hours in, a change from 30 frames a second to 29.97 moved the times by 36 s (K48).

**Cause.** Times are the number times the segment's length, which is a thousandth more at 29.97.

**Mend.** The playlist marks a discontinuity there. It gives no count of them, since a relay that began later could not know it. Times that run on would need the origin to sign them. hls.js and ffmpeg played
through a change and back with no stall.

**Tests.** `TestAChangeOfFrameRateIsMarked`.

**Cost.** RFC 8216 asks for that count, and no television has been tried. For a relay that missed the segments beside the change, see [K48](K48.md).
