# screen-313: the page refused a bare address with a parameter that ends in key

**Found by:** an independent test of the screens, in Chromium.

**Cause:** Any `key=` was taken for a link's.

**Fix:** It counts only in the fragment, or before a `name=`.

**Test:** `TestTheBareAddressPlaysWithATrackingParameterThatEndsInKey`.
