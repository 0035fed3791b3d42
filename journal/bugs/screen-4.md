# screen-4: what the decoder refused was reported as played

**Found by** the independent review of f5c650e.

**How it showed.** With a top layer that the decoder refused, the page said "Live" over no picture and counted no skip, though every base was good. An
error also ended a pause.

**Cause.** The page repeated the peer's count of what it had handed over. It noticed a dead decoder only at the next segment, and started every new one
playing.

**Mended.** The screen says what became of each segment, once the video is moving within it or its time is over. That is `layermesh:shown`, and the
statistics, the chart and the state follow it. `layermesh:segment` still says what came, since that is known sooner and holds in a pause too. At an error
the decoder is replaced at once, and given the same segment's base. The refused layer is left out for 2 s, and for twice as long each time, up to five
minutes. The viewer's choice of playing or not outlasts the decoder.

**Tests.** `TestSegmentsLostToTheDecoderAreReported`, `TestADecoderThatRefusesTheTopLayerIsGivenTheBase` and `TestADecoderErrorDoesNotEndAPause`.

**Cost.** The fall is to the base, and not to the next layer down. A segment that fails part way through has been reported by then.
