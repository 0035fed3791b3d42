# relay-230: a number that is used twice in one run gives an HLS address two contents (open)

**Found by** a review of tests that had been loosened. `TestAnAddressHasOneContentEvenIfANumberIsUsedTwice` had come to try only a second use in another run.

**Cause.** An address has the segment's number and its run. A single origin that is rolled back to an image only seconds old, with an encoder that shows no receipt, can sign both again for other video.

**Why the address cannot mend it.** A relay must list a segment that it missed, under the address that the others give it, or a cache would give a television two playlists. It knows only a later manifest.
For the address to hold a digest, each manifest would need those of all the segments that a playlist spans. The first video would still have been replaced, so the mend belongs where the number is reused.

**Test.** `TestAnAddressHasOneContentEvenIfANumberIsUsedTwiceInOneRun` is expected to fail.
