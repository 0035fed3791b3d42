# feed-227: a film went on in silence if its sound's decoder hung

**Found by** reading the code.

**Cause.** The watchdog looked only at pictures.

**Mend.** The pictures wait for a decoder that has input left unread, so the watchdog has the film decoded again from the last frame that went out. That is off air for 30 s or more. After three failures at one place the film goes on in silence, with a warning.

**Test.** `TestAFilmKeepsItsSoundThoughItsDecoderHangs`, `TestAFilmKeepsItsSoundThoughItsDecoderHangsOnAPipe`.
