# K26: Among relays, a few newcomers waited long for a picture

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** Of 1,000 viewers, 75% share nothing and 20 are relays. On four seeds of six, one to three of 150 newcomers waited over 10 s, and so were under 99%.

**Cause.** They met slow parents first. Those truly told of a cover of 8 or more, which was too far above the newcomer's own links to be believed.
So it took the mesh for full, asked behind everyone's upper layers, got nothing, and queued itself. Once let in, it at once took itself for [dry](sec-14.md).

**Mend.** Until its first picture, a viewer counts a vote that is too high as a vote for room, and no more: believing all that it might kept a small, growing audience's old figure alive, and cost newcomers their first segments. It is not dry until 3 s after it is let in,
and if its picture is slow to come it asks only for the base. On those six seeds nobody is short, and 99% have a picture within 7 s. The mend uncovered [base-14](base-14.md).

**Tests.** `TestSimulatedAudienceThatReliesOnRelaysGetsTheBase`, now on four seeds, `TestANewcomerWithPoorLinksBelievesThatARichMeshHasRoom`,
`TestAViewerThatHasJustBeenLetInDoesNotBlameTheParentsThatItAskedForNothing`, `TestANewcomerWhosePictureIsSlowToComeAsksOnlyForTheBase`.

**Cost.** Liars who are most of a newcomer's first parents can make a full mesh seem to have room, until it has a picture or meets others.
