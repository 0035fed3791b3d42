# loader-slate: a slate fixed a rendition's rate at a tenth

**Found by** an independent test of the loader. A line that then fell stalled the player for 17 to 29 s of 40.

**Cause.** The guard for narrow lines used the list's rate, which was the first that the encoder offered.

**Mend.** A viewer takes the rate from its own last five files, and needs no new list for it. The list follows the stream too. So does a swarm's sure part of the origin's upload, which at first stayed as it was when the swarm started.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`slate`), `TestARenditionsRateFollowsTheStreamInTheSameSwarm`, `TestARenditionsPartOfTheUploadFollowsItsRate`.
