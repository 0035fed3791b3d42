# watch-5: a player that read only as fast as it played was said to skip every large segment

**Found by** a model's independent test of the mend to [watch-3](watch-3.md), which caused it.

**Showed.** With segments of 8 s, `ffmpeg -re` and `ffplay -an` showed every picture on time. `watch` reported all but the first as skipped, said `queued`, and told the census so.

**Cause.** A player had half a second after the deadline to take all but 1 MB of a fragment. These keep only a second or so in hand.

**Mended.** At that half second `watch` asks whether the player is still reading. If so, the segment is reported as played, and the rest is written as the player takes it.

**Test.** `TestAPlayerThatReadsOnlyAsFastAsItPlaysLosesNothing`.

**Cost.** Such a report comes before the last byte is written, since it may be only a second late. If the player then pauses it gets the rest when it goes on, as it does of a
fragment that fits in the pipe, and if `watch` ends it does not get the rest. A player that takes under 16 kB in 0.4 s can still pass for paused.
