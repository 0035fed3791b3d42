# relay-presumed: a relay gives two HLS entries for one place (open)

**Found** by an independent test of the origin and its relays. A relay was cut off while the encoder restarted and the match ended. It then heard of the end, but could not fetch from the origin for over 12 s.
It listed the last two places under the old run's URLs, and later under the new run's, as the other relay always had. The promise allows it only a shorter playlist.

**Cause.** So that its playlist ends at all, it [presumes](relay-216.md) that the numbers which it missed were of the run that it knows (`horizonAt`, `stretched`).

**Not fixed,** and no fix has been tried. The signed programme could give the last segment's run, but that would not settle the places before it if there were several runs.

**Test:** `TestAPresumedEndContradictsNoOtherServer`, which is expected to fail.
