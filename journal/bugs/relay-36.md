# relay-36: Chromium's own HLS player gives up at a hole in the times (open in part)

*Superseded by [hls-from-manifests](../hls-from-manifests.md). The tests named here went with the rules that they tested.*

**Found by** a model's independent test of the clients.

**How it showed.** A `<video>` with a relay's playlist ended for good with "gap too large". It did so in all eight outages of the origin that cost segments, and in three runs of ten in which one relay of two froze behind the guide's nginx.
hls.js and ffmpeg went on each time. With segments of 250 ms it never started.

**Cause**, by Chromium's source and by trials with 156. It reloads every 2 s, and fetches only the last three of what is new. It also passes over what is marked as a gap. A hole of over 2 s is then fatal, unless
the count of discontinuities has changed across it. The skips of an outage come all at once, and [relay-37](relay-37.md) made the leap longer.

**Tried**, with a bare server whose playlist of ffmpeg's segments stood for 8 s and then leapt:

| | Chromium |
| --- | --- |
| as it is, or with `EXT-X-START`, `HOLD-BACK`, dates, or twice the target duration | stops |
| a discontinuity within the hole, or a change of `EXT-X-DISCONTINUITY-SEQUENCE` | plays on |

Marking each skip for every player was built, and put aside: relays miss different segments, so their playlists would contradict each other. Letting a backlog out slowly was not built. It would leave every television behind, and
by its source Chromium then rests for 5 s whenever it has 10 s in hand, which makes the same hole.

**Mended for skips.** While a playlist lists 2 s of them in a row, Chromium's own player is given the last one's number as the count. It is known by two headers that browsers send only over HTTPS or to loopback.
Every other player's playlist, and every segment, is as it was. With the origin killed for 9, 10 and 25 s behind nginx, and for 12 s with none, Chromium, hls.js and ffmpeg all played on.

**Cost.** For those 12 s playlists have a `Vary` header, and that player's is not cached, so a crowd of them takes turns at nginx. A CDN that drops the headers or ignores `Vary` leaves it as it was.

**Open.** A reload that is held up, as by a frozen relay, makes a hole of which the relay that answers knows nothing. A shorter time-out in nginx must still outlast the 3 s for which an early segment is waited for.
With 250 ms segments, by the source, it has fetched all three before it starts, takes that for a pause, and gives up if a reload at once has nothing new. No mend was tried for that.
Meanwhile, use hls.js in Chromium.

**Tried for a reload that is held up**, with a bare server and real Chromium, once each for 55 s:

| the playlist | no hold-up | one of 4 s | one of 8 s |
| --- | --- | --- | --- |
| as it is | plays | stops | stops |
| segments of 4 s | plays | plays on | stops |
| a count of discontinuities that is always its first number | plays | plays on | plays on |

Neither was kept. Longer segments only move the limit, and would put every television about 6 s further behind, since players keep three target durations from the end. The changing count works, but has Chromium splice its timeline at every reload.
By its count of pictures, that added about 0.17 s of gaps in 48 s, which would be 25 s in a match, for everyone who uses that player. What it does to the sound was not measured.
Every playlist would also need `Vary` for good, or that player would need playlists of its own.

**Tests.** `TestChromiumsOwnPlayerAloneIsToldOfADiscontinuityAfterSkips`, and `TestChromiumsOwnPlayerIsLeftNoHoleByAReloadThatWasHeldUp`, which is marked as known. Neither runs Chromium.
