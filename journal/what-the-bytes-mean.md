# The feed is read by what its bytes mean

**Decided.** No reader of the feed goes by where a packet was cut, by which copy of a playlist came last, or by a timestamp alone.

**Why.** Each of those agrees with the meaning in what ffmpeg writes, which is all that the tests had used. Other encoders and any cache can make them differ.

| reader | went by | now goes by |
| --- | --- | --- |
| passthrough's MPEG-TS | one picture, or whole frames of sound, to a PES packet | the encoder's own demuxer, then each track as a run of bytes with marks for times and losses. Pictures are found by their units, and those with no time get one from their order. |
| a playlist's follower | how far a list is behind | whether its newest known segment has the same bytes, and whether it grows |
| timed data | a timestamp, and the bytes of the last 32 splices | the stretch of the clock in which it was read. Repeats, lateness and cancelling are judged in one place, for MPEG-TS and MP4. |
| sound's clock | its timestamps | those, unless the pictures that came with it show that only one clock has jumped |
| a film's decoders | whatever the server gave | the film: the encoder waits out the server for them, and starts them again if they fail |

## What it costs

- A list that lacks the follower's place costs one segment, fetched again. A restarted packager whose numbers are unknown is followed one segment later, from where it was first seen.
- Sound is held back for a second after one clock jumps, and then needs a new decoder. A jump of under 2 s cannot be told from the usual distance between the tracks, and is believed.
- A film whose decoder fails is off air while it is decoded again up to that place.
- A feed that needed a private header on a second host must now name a playlist on that host.

## What failed

- Splices were first to be matched by counting the clock's jumps at both ends. The two counts would differ at any stray timestamp, so the queue instead looks for the stretch that holds the picture.
- The first repacketing test moved whole frames of sound ahead of a timestamp, which changes their meaning. The readers were right.
- Refusing DRM only at a segment left an empty playlist waiting for 30 s. An existing test caught that.
- ffmpeg still splits the pictures that it decodes, and 5.1 loses timestamps in very short PES packets: [feed-221](bugs/feed-221.md).
