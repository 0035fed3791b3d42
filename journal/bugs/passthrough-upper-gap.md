# passthrough-upper-gap: pictures that only the top rendition lost were in no hole

**Found** by an independent test of the operator's tools. The export stood still for 1.7 s, and said `no holes`.

**Cause.** Gaps were looked for only in the base, and the one below stood in for a rendition only if that had no picture at all.

**Fix.** It stands in too if a live rendition has a gap three frames longer than the base's, or any that is damaged has a longer one.

**Cost.** That segment is at the lower quality. One or two pictures that only an upper rendition drops, with no damage, are still neither replaced nor listed.

**Test:** `TestTheRenditionBelowStandsInForOneThatHasLostPictures`.
