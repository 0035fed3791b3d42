# relay-213: a relay's playlists stood still after a restored origin used numbers again

**Found by** reading the code.

**How it showed.** No real run showed it. The lead was of a panic.

**Cause.** Runs were ordered by their first numbers, so a lost run could stay the last for ever.

**Mend.** A later run replaces any whose numbers it reaches.

**Test.** `TestALaterRunReplacesOneWhoseNumbersItUsesAgain`.
