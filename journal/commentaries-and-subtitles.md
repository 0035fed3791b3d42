# Subtitles ride in the base, and no commentary may hold up a picture

**Decided.** A commentary is a signed side object, as in [the first design](second-commentary.md), whose code was ported from cf260e37. Subtitles are boxes of plain text in the base.
The encoder finds both by itself. [The guide](../docs/operators/languages.md) says how they are used.

**Why.** A broadcaster who tried the product lost the second language and the subtitles. The first design needed a flag for each track, had no subtitles, and exported one sound.

## The options

Only the chosen ones were built.

| subtitles | |
| --- | --- |
| as side objects | Nobody else would pay. But they would need a server, and a request each second whose headers are longer than its words. |
| as `emsg` events, sent once | A viewer who joins or skips would miss a cue, and they would share the 4 KiB of a break's markers. |
| **in the base, each segment with all that it shows** | Two lines take 106 bytes, which is 0.2% of the base. The mesh, the archive and replays needed no change. |

| a commentary's signature | |
| --- | --- |
| its own | Other viewers would still need the list of names, and the origin would sign five times a segment. |
| **a hash in the manifest** | Other viewers pay 45 bytes a segment for one, or 0.1% of the base. So "they pay nothing" is missed by that much. |

The first design asked a server whether it had the commentaries before it showed a menu. That was a request from every viewer, so it is gone: the menu shows if the viewer knows of any relay or CDN.

A track is taken unasked only if it names a language. An untagged one is often the crowd alone, or talkback.

## Keeping them out of the pictures' way

- Each commentary has its own decoder and its own account of jumps in the clock, or its own follower of a playlist. One that shares a reader with the pictures loses packets before it would block that.
- Live pictures wait 0.5 s at most for all the commentaries, and for none in the 2 s after any vain wait. Five tracks that stop together cost one wait of 1.5 s, as the main sound alone did.
- One that is catching up is never waited for. Otherwise a film that resumed after an hour would have waited while a new follower read that hour again.
- At the origin's port, commentaries are not preferred, as bases are. That replaced a limiter of their own.

Thirty real viewers of a small stream, 24 with the commentary, watched through two relays on loopback. One relay was killed, and the other frozen for 15 s. Then the origin was killed for 2 s.
Nobody skipped. The listeners had the main sound for 8 segments, all of them made while no relay answered, and one had it for its first segment.

## The page's size

| in bytes | Brotli | gzip |
| --- | --- | --- |
| before | 1,127,082 | 1,455,547 |
| with both features | 1,140,481 | 1,467,122 |
| and without Go's tables of unsafe points and of arguments | 1,131,325 | 1,455,963 |

The limits are 1,135,000 and 1,460,000. The last step is from the first design too.

## What failed

- A film's subtitles are read far ahead, and an advert's times can be the programme's again. So a cue whose time goes back at a break waits until the pictures' does. The first rule guessed from the times whether they already had, and held such cues for ever. The queue now remembers.
- A commentary's decoder was not replaced when it hung, as the main one is. Freezing it in a run showed nothing, since a film's sound is decoded 20 s ahead. A test with SRT does show it.
- A subtitle with `<` lost its middle. The fault was in the test's file: ffmpeg 5.1 writes WebVTT without escaping that.
