# feed-81: a few seconds of 503 ended a finished playlist for good

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** A finished HLS source of 40 s answered 503 for its segments for 4 s. Its viewer saw the first 12 s. The encoder said that the input was over, and waited for it to change.

**Cause.** ffmpeg passes over a segment that it cannot fetch, with only a warning. So it ran through the rest in a moment, and ended as if all were well.

**Mend.** The encoder reads those warnings. If the list's last segment was missed, the playlist is not over, and is opened again. If a server has answered with a status in the 400s, that ends once a try gets no further than the one before.

**Test.** `TestAFinishedPlaylistOutlivesAFaultOfItsServer`.

**Cost.** Each try reads the playlist from its start, off air. While a server keeps failing on the last segment, that goes on, [except with `--loop`](feed-86.md). A last segment that has gone for good costs one such reading in each round.

**Limits.** A segment that is missed in the middle is left out, as before. The mend is for HLS, whose list the encoder must have been able to read at the first picture. DASH was not tried, nor any ffmpeg but 5.1.
