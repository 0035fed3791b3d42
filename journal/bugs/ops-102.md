# ops-102: the doctor passed a CDN that served nothing

**Found by** an independent test of the operator's tools.

**Cause.** It asked for the CDN's root, and took a 404 for health. The guide's settings answer that without asking the origin.

**Fix.** It asks for `now`, as a viewer first does. That is never cached, so it also tries the secret and the way to the origin. It costs nothing.

**Test.** `TestACDNThatCannotReachTheOriginIsFound`, which had accepted the 404.
