# sec-43: Scraps of the base kept an audience from the origin

**Found by** the author of the mend to [test-7](test-7.md).

**How it showed.** 130 liars came first to an origin of 12 Mbps, which has places for twice as many. In some runs twelve viewers never had a picture.

**Cause.** The origin finds a place for a viewer that says it is [unfed](sec-34.md), which meant that no block had come for 3 s. If one viewer got in ahead of the rest, its turns brought it a part of each base, and it passed that on.
The others then said that they were fed, and were turned away for good.

**Mended.** A viewer that wants the base is unfed too if none has become whole for a delay. All twelve now get a place, and had 84% to 97% of their pictures on four seeds, where they had none. The rest is lost to [sec-34](sec-34.md).

**Cost.** An origin whose mesh is starving takes on more children, up to what it can afford.

**Test.** `TestScrapsOfTheBaseDoNotKeepAnAudienceFromTheOrigin`.
