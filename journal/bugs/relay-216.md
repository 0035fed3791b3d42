# relay-216: a relay that cannot fetch a match's missed end never ends its playlist

**Found by** reading the fix of [relay-201](relay-201.md). It is open.

**Cause.** The relay gets the last segments from `past/`, which has nothing with `rewind_s = 0` or no archive. A relay that is not listed may not ask for them, as an independent test of that fix showed. Ending with what it has would end the match early, which is worse, so it sends a proxy to another relay. A television that uses it directly waits.

**To try.** Let the origin give its relays a match's last manifests, whatever `rewind_s` is.

**Test.** `TestAMatchEndsAtAServerThatCanNeverGetItsLastSegments`, which is expected to fail.
