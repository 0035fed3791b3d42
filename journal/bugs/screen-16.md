# screen-16: an empty top layer blanked the page

**Found by** a model's independent test of the encoder and the players.

**How it showed.** An encoder left the third layer empty for ten segments, as it may. A page that had all three showed nothing for 10 s, and said that the broadcast carried test data.

**Cause.** The page tried only the top layer for pictures. [watch-2](watch-2.md) had mended that for `watch` alone.

**Mended.** The peer hands the page the highest layer that is not empty, and counts the layers up to that. If that is not video but the base is, the page shows the base,
as it does when the decoder refuses a layer.

**Test.** `TestATopLayerWithNoVideoLeavesThoseBelowIt`, in Chromium.
