# relay-13: a relay gave up places for children who were fed by the mesh, or cut off

**Found by** the independent check of the promises.

**How it showed.** On real processes, two relays of 30 Mbps went from 54 places to 30 and to 6, with a few children each, around a pause in which three viewers were cut off. The second stayed at 6 for two minutes.
When the first froze, two viewers with no UDP were refused and lost two segments, while viewers whose UDP worked held the six places.

**Cause.** The mend of [K28](K28.md) took any child that had not had a whole base from the relay for one that went without. But viewers who come in an outage stay until the mesh has passed its trial, and meanwhile ask the relay for only a part.
The times point to those: one relay shrank 0.4 s after the cut, too soon to have noticed it. Children who are cut off do the same harm, as a test then showed.

**Mend.** The relay cannot tell a child that has no need to ask from one that is too far behind to, so the viewer tells it, with an empty Advert, that blocks come from the mesh. Of such a child, only what it asked for is judged.
A child that has acknowledged nothing for half of the time that a base was on offer has no vote on it. After 2 s of that, it has the same time to catch up as a newcomer.

**Tests.** `TestViewersWhoAlsoDrawOnTheMeshAreNoStrain` and `TestViewersWhoAreCutOffAreNoStrain`. Without the mend, each leaves 6 places of 54. `TestViewersWhoAlsoDrawOnTheMeshCanShowARealStrain` holds the other side.
In two new runs of the same faults on real processes, both relays kept all 54 places throughout, and no viewer lost a segment in changing relays.

**Cost, and limits.** A few bytes a second from such a viewer. A link so crowded that most sockets stall for seconds is found later.
Places come back no sooner than before: only a trial can show that a strain has gone, and quicker trials are paid for by the first viewers. Nor does a relay trust what it lately carried, since a link can really shrink.
So four or more slow downloads, if they are most of its sources, still pass for a strain, as in [K42](K42.md). `TestFourSlowDownloadsAreNoStrain` is expected to fail.
