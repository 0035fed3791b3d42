# relay-230: a number that is used twice in one run gives an HLS address two contents

**Found by** a review of tests that had been loosened. `TestAnAddressHasOneContentEvenIfANumberIsUsedTwice` had come to try only a second use in another run.

**Cause.** An address has the segment's number and its run. A single origin that is rolled back to an image only seconds old, with an encoder that shows no receipt, can sign both again for other video.

**Why the address cannot mend it.** A relay must list a segment that it missed, under the address that the others give it, or a cache would give a television two playlists. It knows only a later manifest.
For the address to hold a digest, each manifest would need those of all the segments that a playlist spans. The first video would still have been replaced, so the mend belongs where the number is reused.

**Mend.** An encoder's index has one content. So just after its start, a single origin begins a new run if the feed's index has moved further than the number. The number is still used twice, which no witness can prevent, but under two addresses.
To begin a run at every start was set aside, since each restart would then be a discontinuity on televisions. An image that is restored twice within seconds can still give two new runs one due time.

**Test.** `TestANumberThatAnImageUsesAgainHasAnotherAddress`. It replaces one that handed HLS two contents for one number and run, which no address could have told apart.
