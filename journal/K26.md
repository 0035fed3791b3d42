# K26: Among relays, a few newcomers wait long for a picture

**Open.** Of 1,000 viewers, 75% share nothing and 20 are relays. On a quarter to a half of the seeds, one to four of 150 newcomers wait over 10 s, and so are under 99%.

**Cause.** Nearly all of them share nothing, and those that were traced met slow parents first. Those truly told of a cover of 8 or more, which was too far above the newcomer's own links to be believed.
So it went by its links, asked behind everyone else, and queued itself. Once let in, it at once took itself for [dry](sec-14.md), and left every parent that it had not yet asked for anything, relays too.
One behind a strict NAT may also take 5 s to reach anyone.

**Mended in part.** A newcomer that has no picture when its hurry is over asks only for the base. That took six seeds from 14 such viewers to 7. In a roomy mesh it also gives up
less priority than the base's lead over upper layers, which made no difference that could be told from chance (6).
It is now not dry until 3 s after it is let in. With that and [base-13](base-13.md), one seed of four still fails, by two viewers.

**Tried.** Believing as much as it may when three or more parents all tell of more. Nobody was then short on those four seeds. But on one, a newcomer that shares nothing sent
more than it is promised, which was not traced, and the explorer's seeds 122 and 441 failed. So it was left out.

**Tests.** `TestAViewerThatHasJustBeenLetInDoesNotBlameTheParentsThatItAskedForNothing`,
`TestANewcomerWhosePictureIsSlowToComeAsksOnlyForTheBase`. `TestSimulatedEveryNewcomerAmongRelaysSoonHasAPicture` is expected to fail.
