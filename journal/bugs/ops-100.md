# ops-100: after a restore the origin said on_air while it refused every new segment

**Found by** an independent model, on the real programs.

**How it showed.** An origin was started from a copy that was 8 s old. It waited 5 s for witnesses, as it should. For the first 3 s of those, `/healthz` said `on_air`, and only then `recovering`.

**Cause.** The encoder had handed over again what the copy lacked. That was announced before it was due, and so counted as a feed.

**Mend.** The origin is not `on_air` while its last answer was that it is waiting for witnesses. The same restore now says `recovering` for all 5 s, and a plain restart with no standby still says `on_air` at once.

**Test.** `TestAnOriginThatRefusesNewSegmentsIsNotOnAirForThoseThatItGotBack`.

**Cost.** With a standby, a plain restart can say 503 for about 0.1 s. It could before, but does so more often now.
