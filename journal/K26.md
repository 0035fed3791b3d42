# K26: Among relays, a few newcomers wait long for a picture

**Open.** Of 1,000 viewers, 75% share nothing and 20 are relays. On about half of the seeds, one to four of 150 newcomers wait over 10 s, and so are under 99%.

**Cause.** Not fully traced. Nearly all of them share nothing, have four to eight parents, and ask behind everyone else.

**Mended in part.** A newcomer that has no picture when its hurry is over asks only for the base. That took six seeds from 14 such viewers to 7. In a roomy mesh it also gives up
less priority than the base's lead over upper layers, which made no difference that could be told from chance (6).

**Tests.** `TestANewcomerWhosePictureIsSlowToComeAsksOnlyForTheBase`. `TestSimulatedEveryNewcomerAmongRelaysSoonHasAPicture` is expected to fail.
