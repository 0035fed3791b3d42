# verdict-refusal: Between matches, one wrong token kept the verdict red

**Found** by an independent test of the operator's tools.

**Cause.** A refusal was grave whenever the broadcast was not on air, and was forgotten only once a segment had been taken. Between matches none is wanted.

**Fix.** It is grave only while a feed is wanted and missing. An encoder that is heard between matches counts as a feed.

**Test:** `TestBetweenMatchesARefusalIsNeverRed`.
