# feed-27: over RTMP, a track that began late was missed

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** From nginx-rtmp, with a key picture every 2 s, 8 starts in 10 had no picture in 30 s. A sender whose sound began 0.7 s after its picture was silent to its end, and nothing was logged.

**Cause.** FLV does not list its tracks, and ffmpeg looked for them for only half a second. Such a server sends sound at once, but pictures only from the next key picture.

**Mend.** If ffmpeg met no pictures, or reports sound in a feed that it took for silent, the next try looks for up to 20 s. It stops once it has both. To do so always would hold up every feed without sound.

**Test.** `TestATrackThatIsNotListedMayBeginLate`.

**Cost.** Such a feed comes up at its second call, so a sender is hung up on once, and must call again, as in [feed-16](feed-16.md). What was studied comes in a rush, of which all but 2 s may be dropped.
Sound that is over 20 s late at the second call too is not waited for again.

**Checked** by an independent model. A sender that never calls again, with sound 1.5 s late, is on air for 4 s, with an error in the log; it used to go on in silence, with none. One with both tracks from the start, or
with no sound, is not affected. `-- -analyzeduration 5000000` spares such a sender the hang-up. To spare them all, one ffmpeg would have to keep the call while another was started again, which was not tried.
