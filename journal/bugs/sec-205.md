# sec-205: a relay's /healthz gave an unlisted broadcast away

**Found by** an independent test of relays. **Cause.** It showed the tag, which is all that an HLS address needs.

**Mend.** It shows a hash of the tag, which those who have the link can check. **Test.** `TestTheOriginCountsEachViewerAtItsRelaysOnce`.
