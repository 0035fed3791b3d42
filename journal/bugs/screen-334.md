# screen-334: the page squeezed passed-through video whose pixels are not square

**Found by** an independent test of the page.

**Cause.** Chromium takes their shape from a `pasp` box, and a layer had none.

**Fix.** It has one, from the codec's parameters.

**Test.** `TestPixelsThatAreNotSquareAreDeclaredToBrowsers`.
