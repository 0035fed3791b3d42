# K19: An opening rush among liars

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** In the explorer's seed 4000728, 102 viewers come in 8 s, at a cover of 2.2. Over 24 runs, 24 of them on average missed over 1% of the base, all in the first 20 s.

**Cause.** The first few find a supply of seven bases, and want so many parents that for 6 s they take no sample. So the votes stay at 5 to 7 while the links carry 1.5. On that word each newcomer
went back for a whole delay of video, and the segments behind it were late. With going back forbidden, nobody missed any. The liars only make the mesh tighter.

**Partly mended.** A newcomer goes back no further than its own links bear out, and thinks again about old segments that it has barely begun. With the origin's [turns](sec-9.md), 4 now miss on average, and in a quarter of the runs none.

**Tried, for no gain.** Sampling before the links are typical; no hurry; priority for fast viewers in a tight mesh; more of the origin's offers for the fast; fewer children at the origin, which was far worse.

**Left.** A newcomer's first links still flatter a mesh that is growing. Seed 16520 is a rush of another kind: 94 come while the origin is away, and all want its backlog at once. There 5 miss on average, where 22 did.

**Test.** `TestANewcomerGoesBackNoFurtherThanItsOwnLinksBearOut`. Still failing: `TestSimulatedOpeningRushGetsTheBase`.
