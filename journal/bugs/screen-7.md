# screen-7: long segments froze, captions outstayed their broadcast, and players were never freed

**Found by** the independent review of f5c650e.

**How it showed.** Segments of 6 s froze every 20 s or so. One broadcast's last caption stayed over the next. A removed player was never collected.

**Cause.** Forgetting old pictures drops all up to the next key picture, which took the segment that was playing. The captions' parser outlived the
broadcast. Chromium keeps a `<video>` for ever while its Remote Playback has a listener.

**Mended.** The segment before the newest is always kept. The parser and its cues go with the broadcast. The listeners are there only while a television is
offered.

**Tests.** `TestLongSegmentsPlayWithoutFreezing`, `TestOneBroadcastsCaptionIsNotShownOverAnother` and `TestARemovedPlayerIsCollected`.
The second at first looped a film that ends its broadcast after 3 s ([feed-11](feed-11.md)), and so failed if the tab was slow to open.
The first cannot show that the segment before the newest is kept, since the 10 s of history cover one of 6 s anyway.
`TestMakingRoomSparesTheSegmentThatIsPlaying` does, in virtual time, with segments of up to a minute.
