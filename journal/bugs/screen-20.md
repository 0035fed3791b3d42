# screen-20: a caption outstayed its feed

**Found by** a model's independent test of the clients.

**How it showed.** A captioned feed dropped, and one with no captions took its place. The last caption stayed over it for good. So would one whose erasure was in a skipped segment.

**Cause.** The parser shows a caption until it is told otherwise, and was replaced only with the broadcast ([screen-7](screen-7.md)).

**Mend.** It is replaced whenever a segment's times do not follow on from the last one's. **Test.** `TestACaptionEndsWhereThePicturesBreakOff`.

**Cost, and limits.** A caption that was on the screen, or half sent, at a skip is lost. A television, or a player of what `watch` writes, has its own parser, and decides for itself.
