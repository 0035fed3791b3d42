# relay-54: after an outage, viewers queued at a full relay while another had room

**What was open here is mended, but for a browser's choice of server, by [relay-over-https](../relay-over-https.md).**

**Found by** a model's independent test of the mend to [relay-50](relay-50.md).

**How it showed.** Two relays had just enough places, and the origin was away for 15 s. In three such outages, 4 viewers of 18 skipped 6 to 9 segments more than the rest. Behind one name, 11 did, by up to 19.

**Cause.** Viewers change relays in an outage, so more may be waiting at one than it has places for. One that was then told "full" took that for the end of a round, and looked no further for 4 to 12 s.

**Mend.** It looks at the others at once, and waits only 2 s at a server of a name ([relay-53](relay-53.md)). **Test.** `TestIfItsRelayIsFullAfterAnOutageItLooksAtTheOthersAtOnce`.

**Limits.** Listed apart, they now come back within two segments of each other, in five outages of six; in the sixth all were late, with the cores busy.

**Mended later: one full server of a name.** Only silence moved the dialler on, so the viewer called the full server again, and waited there for 2 s. Now a server that is left while it is full is called after the others.
The tests are `TestOnlyAServerThatIsLeftWhileItIsFullIsPassedOver` and `TestAServerThatWasFullIsCalledAfterAnotherOfItsNameThoughItHasJustSpoken`.
On real processes, two servers behind one name had just enough places for eight viewers, and the origin was away for 15 s. In three such outages, 13 viewers of 24 skipped four or more segments beyond the outage's own.
With the mend 8 of 48 did, in six outages, and by up to six or seven either way.

**Open.** The three of those that were traced were told "full" at the second call too, and waited 2 to 4 s. A viewer cannot tell how many servers a name has, so calling on at once would have everyone in a queue hammer a single one.
And a page cannot choose among a name's addresses. `TestAfterAnOutageItLosesNoTimeAtAFullServerOfAName` is expected to fail.

## Why a page cannot choose

A page names a scheme, a host and a port, and the browser picks the address. So a full server could move it on only by what it answers.
Two servers were put behind one name on loopback, and a page made ten requests for each kind of answer.

| the first server | Chromium | Firefox |
| --- | --- | --- |
| answers `503` | stays | stays |
| answers `503`, and closes the connection | stays | stays |
| answers `421 Misdirected Request` | asks the same server twice | the same |
| closes with no answer | stays | asks the same server ten times |
| refuses the connection, on a port that only the second has | moves | moves |

Only a refused connection moves a browser on. A full relay cannot refuse connections, since it does not know yet whether one is from a viewer who has a place, and it must tell the rest that they are queued.
A redirection, like a list, needs a host or a port for each server. With those the servers can simply be listed apart, during a broadcast too, and the viewer then asks each. So that is what the guide says to do.
