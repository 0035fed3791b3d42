# watch-6: `watch` blamed the link for a bad certificate

**Found by** a second look at what viewers are told, and then shown with a real origin.

**How it showed.** With a certificate for another name, or from an unknown authority, `watch` said "the broadcast may be over, or the link wrong". A relay logs the same words. If a relay's was bad, a viewer with no UDP was told that "a relay would help".

**Cause.** The error from opening a socket was thrown away.

**Mend.** Each line remembers whether its last socket failed for the certificate, and the diagnosis says so in place of either.
**Tests.** `TestAViewerSaysWhenItsTrackersCertificateIsBad`, `TestAViewerThatNeedsARelaySaysWhenItsCertificateIsBad`.

**Limits.** It does not say which fault the certificate has, as `layermesh doctor` does. A browser tells a page nothing of why a socket failed, so a page from another host still has the old words.
