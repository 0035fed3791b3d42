# screen-335: viewers with neighbours were never told that their link was out of date

**Found by** an independent test of the page. It also defeated the first fix of [screen-332](screen-332.md), whose test had one viewer.

**Cause.** Any connection hid a tracker's refusal, and stranded viewers keep theirs to each other.

**Fix.** Three refusals in a row by the origin's members, with no answer from any tracker, are believed. At first a lone tracker's counted too, and an independent test found that one left with an old link then misled viewers in an outage.

**Test.** `TestAPageAtTheBareAddressFollowsItToTheNextBroadcast`.
