# Several origins at once, and a signed list of servers

**Decided.** Every member of a group seeds as address 1 to children of its own, and has a tracker. A viewer takes the trackers in turn, and a child
that loses its member dials again through the next one. A lone tracker passes offers only to origins that are serving and have the furthest
segment. Every member keeps the whole census. The servers are named in a signed list that spreads through the mesh, and the link is only the way in.

**Problem.** The mesh had one origin, and a link that could not change.

- A tracker kept one socket for the origin, and the newest took it. So a second origin with the same key, which nobody fed, took every child when the first restarted for 2 s.
- A child dialled its lost origin through the tracker that had introduced it. In a group, that tracker has died with the member.
- Only the first tracker in the link kept the census.
- To add a tracker or a relay took a new link, which those already watching never saw.

Only the options in the tables of runs were built. The rest were rejected by reasoning, which is given with each.

## Which origin a lone tracker uses

| option | verdict |
| --- | --- |
| The first to connect keeps the place | It cannot serve a group, and the idle origin is the first once the real one has restarted |
| Any that says that it is serving | Not enough. An origin with a lost disk has to take children, since their manifests are how it learns of the broadcast |
| **Any that says so, and names the furthest segment that a serving origin has named** | It needs no timer. A member that is a few milliseconds behind misses a turn. One that is frozen or cut off drops out with the next segment |

If no origin qualifies, the offer is refused. To fall back on an idle origin is exactly the old bug.

A member that stops serving hangs up on its children once its newest segment is late, and sends no Dismiss, so they look for another.
A connection to the origin is no longer resumed. By reading, the child would otherwise have gone straight back to the member that had just hung up.

## Getting to another member

`layermesh sim rtc-failover --viewers 2000` at 00b8c02, with each rule taken out by itself. One simulated run each:

| | efficiency | worst 10 s | worst 1% | first picture, 99th percentile |
| --- | --- | --- | --- | --- |
| **as it is** | 0.832 | 0.786 | 0.938 | 3.35 s |
| a child redials only through its own tracker | 0.833 | 0.786 | 0.885 | 3.22 s |
| a Hello waits its usual 0.35 to 0.7 s for a silent tracker, and a failed socket does not hasten the next | 0.831 | 0.788 | 0.921 | 3.95 s |

**A wrong guess:** that the redial would matter to a large audience. It does not, because the other members already have all the children that they can feed.
It matters to a small one, where the failed member's children may be everyone. `TestAnOnlyViewerSkipsNothingWhenItsMemberFails` has one viewer and three members on real sockets, and fails two of them in turn:

| time until another member has the viewer | killed | frozen | cut off from the group |
| --- | --- | --- | --- |
| **through each tracker in turn**, four failures of each kind | 1.4 to 3.4 s | 1.1 to 3.9 s | 2.4 s |
| through its own tracker, one run | no skip | 11.6 s at worst, with skips | 55 s at worst, with skips |

With the trackers taken in turn it skipped nothing. An only viewer is the slowest case: it hears nobody else, so it cannot tell a silent member from its own dead link until a tracker answers.

To keep each viewer at one tracker would save sockets. But each tracker would then name only its own visitors, and the audience would be three meshes with one member each.

## The census

| option | verdict |
| --- | --- |
| One member keeps it, and the next takes over | The panel must find the new keeper, and the figures are missing just when the operator looks |
| Each tracker counts its own visitors, and the dashboards add up | A viewer that changes tracker is counted twice for 20 s, and viewers change at every visit |
| **Each tracker passes its panel's reports on to every member** | Each member has the whole count at all times. It also deletes the viewer's rule that reports go to the first tracker |

A report is 17 bytes, and the panel makes at most 286 a second. In `TestEveryMemberCountsEachViewerOnceThoughAnotherDiesAndReturns` the trackers pass on under 6 kB a second for 200,000 viewers,
and 100 viewers are counted exactly while a member dies and returns.

Each member sizes the panel for itself, so two may differ by a rank. A viewer of that rank might be sent away by one and still be expected by the other.
So members tell each other their cutoffs, and each counts only from the highest.

## Spreading the list

| option | verdict |
| --- | --- |
| A version in every advert or manifest | It costs every link something every second, for a document that changes a few times in a match |
| A parent announces a version, and the child asks | The announcement and its acknowledgement take about 200 bytes on WebRTC, which is about what a short list takes |
| **A digest in each Subscribe and Hello; a parent sends what differs, and each change, within 2% of its upload** | Four bytes for each new link while nothing changes. A change reaches a viewer once from each parent |

At 2,000 simulated viewers with one origin, efficiency did not move. At caf4828, the commit that changed the core, both runs gave the same figures as its parent.

| | 693f4d6, before | 00b8c02, with the list and the ledger |
| --- | --- | --- |
| `rtc-cup-final` | 0.838 | 0.838 |
| `hostile` | 0.861 | 0.860 |

**The list does not simply replace the link.** A viewer may reach a tracker under a name that the origin does not know, as when the origin calls itself `localhost` and a phone uses its
address on the network. So the link's other servers stay as spares, which are called only while no listed one answers.

That alone brought back num-14. Each of two rival origins signed a list with only itself, so a link that named both no longer mixed their audiences, and the audit's plan `twins` failed every time.
Now a viewer keeps one routine appointment at each spare that it has never called. That costs no extra visit unless the spare is dead.

**Slots are each node's own.** A link made later may number the servers differently from the list. If a node took the list's numbers, a newcomer's handshakes would be under way through a slot that had just changed its meaning.

## A server finds itself

A proof names the server that it is for, so a tracker or relay must know its own address. It looks for that in each new list. If its flags do not show which it is, and one of its kind is listed, it takes that one, as it did from a link.

The first version kept that guess for good. A run with real processes showed a replacement, started before it was listed, taking its predecessor's name. Behind a proxy it would never have found its own.
To guess again at every list would be worse, since a retired server would take its successor's name. So a guess stands once a visitor has reached the server by it.

That run had tickets, three members, a lone tracker, a relay and nine viewers, one with no UDP. All five servers were replaced in turn by `layermesh group replace`, and then killed.
No viewer skipped any of 86 segments. Two newcomers with the first link, whose only living address was the retired tracker, played within 3 s.
