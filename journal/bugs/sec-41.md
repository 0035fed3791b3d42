# sec-41: Thousands of networks can fill a tracker

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** Among 4,000 sources that vouch for each other, a stranded viewer met 0.1 real viewers of 30 in each Introduction.

**Cause.** A source is all that a tracker can count. [The older entry](../sybil-contacts.md) has more.

**Mended,** where the audience came first. The first 64 sources to be vouched for have seats, and each holder leaves its seat to a viewer that has served it (`tracker/elders.go`). A viewer that is stranded twice running is given up to three of them,
if 256 sources have been vouched for. With fewer, false holders of seats only cost it a quarter of the real viewers that it would have drawn by lot.
It then meets 0.8 real viewers each time, though the whole audience has changed meanwhile. And a source that fills the directory now pushes out only its own addresses.

**Left.** False addresses that are there from the start. They can send the very Hellos that an audience would, so no rule at a tracker can tell the two apart. The test's phantoms do differ, in that they say they are stranded
and each has one voucher, but a rule against either would cost them nothing to evade. Later ones can also use up the four times a second that each holder may be named. Tickets make an address cost something.

**Test.** `TestThousandsOfNetworksThatComeLaterCannotHideTheAudience`, `TestOneSourceThatFillsTheDirectoryPushesOutNobodyElse`. Still failing: `TestThousandsOfNetworksThatVouchForEachOtherCannotHideTheAudience`.
