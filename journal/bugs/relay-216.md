# relay-216: with no rewind, a relay that missed a match's end never ends its playlist

**Found by** reading the fix of [relay-201](relay-201.md). It is open.

**Cause.** The relay gets the last segments from `past/`, which has nothing with `rewind_s = 0` or no archive. Ending with what it has would end the match early, which is worse, so it sends a proxy to another relay. A television that uses it directly waits.

**To try.** Let the origin give its relays a match's last manifests, whatever `rewind_s` is.

**Test.** `TestAMatchEndsAtAServerThatCanNeverGetItsLastSegments`, which is expected to fail.
