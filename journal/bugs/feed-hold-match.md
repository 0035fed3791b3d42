# feed-hold-match: a match had 6 s of the video before it

**Found by** an independent test of the feed, on the real programs.

**How it showed.** Sound was muxed 5 s late. `match start` came at 12 s, and the match had video from 6 s. The one before was sealed there, and both said `no holes`.

**Cause.** Since 88a4b5c6, the encoder stopped for as long as the lag when it found one. The origin probably took that for a feed that had gone,
and so gave the new match whatever came next.

**Mend.** [The hold is undone](feed-hold.md).

**Test.** `TestNoPictureIsKeptFromItsDecoderForLateSound`, with the main sound.
