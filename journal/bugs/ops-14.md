# ops-14: a dashboard with the token in its address said that the origin was not answering

**Found by** a model's independent test of the mend to [K45](K45-proxy.md).

**How it showed.** Chromium loaded `http://anyone:TOKEN@localhost:8081/`, and the page said "Unreachable" of a healthy origin for as long as it was open.

**Cause.** `fetch` refuses an address that holds a password, and the page's requests took theirs from its own.

**Mended.** They leave it out. The browser sends the token all the same.

**Test.** `TestTheDashboardWorksWithTheTokenInItsAddress`, in Chromium.
