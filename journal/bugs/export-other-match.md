# export-other-match: An export gave the match before, if the last had no video

**Found** by an independent test of the operator's tools. The encoder was down for the whole final. `export` wrote the semi-final, did not name it, and said `no holes`.

**Cause.** `ChooseMatch` took "the latest match that has had video" for "the live match, or else the last". That is right for rewind, which shared it.

**Fix.** It chooses the match first, and then refuses by name if that has had no video. `summary` does the same. Rewind asks for the last that was aired.

A first attempt passed its test and failed the real case, since the catalogue had already dropped the match.

Refusing for a live match that had no video yet broke an export straight after the next `match start`, in a run of random faults. That gives the last match, and names it.

**Test:** `TestNoMatchIsGivenInThePlaceOfALaterOneThatHadNoVideo`.
