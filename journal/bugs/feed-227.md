# feed-227: a film goes on in silence if its sound's decoder hangs (open)

**Found by** reading the code.

**Cause.** The watchdog looks only at pictures. The silence is warned of.

**Not fixed.** No fix has been tried.

**Test.** `TestAFilmKeepsItsSoundThoughItsDecoderHangs`, which is expected to fail.
