# feed-hold-match: a match had 6 s of the video before it

**Found by** an independent test of the feed, on the real programs.

**How it showed.** Sound was muxed 5 s late. `match start` came at 12 s, and the match had video from 6 s. The one before was sealed there, and both said `no holes`.

**Cause.** Since 88a4b5c6, the encoder stopped for as long as the lag when it found one. The origin took that for a feed that had gone,
sealed the untitled video at once, and gave the new match whatever came next. A UDP feed that stalled for 5 s, and then caught up, did the same, in 0.5 too.

**Mend.** [The hold is undone](feed-hold.md). And the first `match start` now waits for a quiet feed, as the first `match add` did: until it returns, or for 4 s more.
To keep the untitled match open instead would change what a logged order means, and members of two releases would disagree.

**Tests.** `TestNoPictureIsKeptFromItsDecoderForLateSound`, with the main sound, and `TestTheFirstOrderWaitsForAFeedThatMayOnlyBeHeldUp`.

**Cost.** That order can take effect up to 4 s late. A feed that is silent for over 7 s is still taken to have gone.
