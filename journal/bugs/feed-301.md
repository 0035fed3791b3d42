# feed-301: a sound track that was left out went on air, and tracks changed language

**Found by** an independent test of the feed.

**How it showed.** Talkback went out as the main sound 4 s after the main track paused, or when a new track was listed first. A period of DASH in another order swapped languages. `--sound-track spa` gave the first track of a muxed segment, in both modes.

**Cause.** The choice was made afresh at each listing, by rank and position, and an empty track lost its rank.

**Mend.** `video/identity` numbers tracks by ID, language, name and role. Each is judged once, for the life of the encoder. A missing main track is silence, with a warning. See [the design](../tracks-by-what-they-are.md).

**Test.** `TestAChoiceOfTracksHolds`, `TestARenditionIsFoundAmongTheTracksOfItsSegments`, `TestAPeriodOfDASHMayListItsLanguagesInAnotherOrder`, and `video/trials`.

**Cost.** A feed that replaces all of several tracks with others in other languages is silent until the encoder is restarted.
