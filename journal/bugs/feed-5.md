# feed-5: segments of another length were accepted

**Found by** the independent review of f5c650e.

**How it showed.** A broadcast of 2 s segments took those of 1 s, from an encoder that had outlived the one before.

**Cause.** The length was not sent.

**Mend.** It is, in `Layermesh-Segment-Ms`. Any other is refused with 400, so the encoder stops, and takes the new length when it is started again.

**Tests.** `TestSegmentsOfAnotherLengthAreRefused`.
