# screen-314: the page's figures left out the CDN, and took a relay for viewers

**Found by:** a reading of the code.

**Cause:** The peer's count of the CDN's bytes never reached the page.

**Fix:** `received` includes `fromCdn`, and "From viewers" leaves out `fromRelay`.

**Test:** `TestTheDetailsCountWhatComesFromACDN`, `TestMobileDataNeverGetsTheTopOfASmallLadder`.
