# feed-302: televisions changed language when a commentary left

**Found by** an independent test of the feed.

**How it showed.** The Spanish playlist carried French.

**Cause.** A relay's playlists were numbered by position in each segment.

**Mend.** A track's playlist and segments have a number made from its label, so every relay agrees without any state. `sound-1.m3u8` is kept, for whichever is first.

**Test.** `TestAPlaylistKeepsItsLanguage`.

**Cost.** Commentaries and subtitles have new addresses, [besides the old](relay-upgrade-commentary.md). A track whose label changes is a new track.
