# relay-36: Chromium's own HLS player gives up when a playlist stands still and then leaps (open)

**Found by** an independent tester of the clients.

**How it showed.** A `<video>` with a relay's playlist ended for good with "gap too large". It did so in all eight outages of the origin that cost segments, and in three runs of ten in which one relay of two froze behind the guide's nginx.
hls.js and ffmpeg went on each time. With segments of 250 ms it never started, which was not traced.

**Cause**, by nginx's log. The playlist stands still, for nginx's 4 s or through the skips, and then goes on by four or more at once. Chromium has run dry by then, fetches only the last two, and cannot cross the hole.

**Open.** No mend has been tried. A relay would have to let a backlog out by two or three segments for each reload, in step with relays that it cannot hear, and that would leave every television further behind.
A shorter time-out in nginx would help only the frozen relay, and must still outlast the 3 s for which an early segment is waited for. Meanwhile, use hls.js in Chromium.

**Test.** `TestAPlaylistThatHasStoodStillGoesOnByNoMoreThanThreeSegments`, marked as known. It shows the leap after skips, and does not run Chromium.
