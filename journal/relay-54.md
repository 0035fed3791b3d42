# relay-54: after an outage, viewers queued at a full relay while another had room

**Found by** an independent tester of the mend to [relay-50](relay-50.md).

**How it showed.** Two relays had just enough places, and the origin was away for 15 s. In three such outages, 4 viewers of 18 skipped 6 to 9 segments more than the rest. Behind one name, 11 did, by up to 19.

**Cause.** Viewers change relays in an outage, so more may be waiting at one than it has places for. One that was then told "full" took that for the end of a round, and looked no further for 4 to 12 s.

**Mend.** It looks at the others at once, and waits only 2 s at a server of a name ([relay-53](relay-53.md)). **Test.** `TestIfItsRelayIsFullAfterAnOutageItLooksAtTheOthersAtOnce`.

**Limits.** Listed apart, they now come back within two segments of each other, in five outages of six; in the sixth all were late, with the cores busy.

**Open.** Behind one name the change of server still takes seconds, and as many lose a little: up to 8 segments, where it was 19. Only silence moves the dialler on; a way to tell it "full" would mend that, and has not been tried.
`TestAfterAnOutageItLosesNoTimeAtAFullServerOfAName` is expected to fail.
