# One greeter

**Decided.** In a rush a tracker gives a newcomer one contact, relays that one handshake, and sends nothing else. The newcomer hangs up after 3.5 s.
A visit by UDP then costs 1,520 bytes, or about 1,770 with retries and the census. Offers parked at the tracker were not built.

## The problem

An origin of 60 Mbps can spare 48 for visitors. For 3,333 arrivals a second, that is 1,800 bytes each, and the data channel takes 936 before anything is said.
On that channel, a message costs 85 bytes of headers, and so does an acknowledgement that finds no message to ride with. So packets count for more than what is in them.

| what the tracker sent after the Challenge | before, in a surge | now |
| --- | --- | --- |
| Introductions | 2, of about 160 bytes | 1, of 145 |
| an Offer, the acknowledgement of its Answer, and the Answer | 3 times 440 | once |
| a Pong after each Hello on a quiet socket | 105 | none |
| ending the socket | 59 | the viewer does it |
| in all, by calculation | about 1,750 | 584 |

The second Hello was for the time. The first was timed from before its socket opened, so its answer always seemed slow. It is now timed from when it leaves.

## Why no parked offers

The plan was for established viewers to leave offers at the tracker, and for a newcomer to swap its own for two. Counted by packet, that is about 600 bytes, since each of the two must still be
sent the newcomer's half. One relayed handshake is 440. Parking also needs a second kind of handshake in both stacks, idle connections in every greeter's browser, and a rule for offers whose NAT has forgotten them.

One contact had been judged too few behind NATs. But a second costs only those who need it. A newcomer with no parent after 0.7 s and twelve round trips asks again, and is given three.
In the cup final's audience 3 to 8% do. With match day's NATs it is a quarter, and nobody was under 99% of the base (4,500 in 15 s at 14 Mbps, one run). The last of those waited 28 s.

## Who greets

To ask who has the stream would cost as much as another contact. So the tracker takes silence for good news: a newcomer that has not come back in 1.5 s is taken to have parents.
Each greeter is booked for a tenth of its upload, and never for more than four newcomers a second, whatever it claims. Draws are by source, as before.

## A crowd that never connects

A real newcomer behind 1,050 false ones had its picture 24 s after its turn, and was told that video was blocked. The one real viewer had only the origin for a parent, so nobody vouched for it,
and the crowd had used up the referrals to the origin. Now a child of the origin counts as vouched for, and a newcomer whose first contacts fail may use the referrals that are kept back.
On the same real processes, the picture came 1.7 s after the turn. A viewer whose data channel to a tracker is open no longer blames a firewall for a stranger.

## Results

Simulated, at the scenarios' own sizes and on fresh seeds. `rtc-kick-off` was cut to 103 s, with halftime at its usual rate, and run once. Only the first 600 of a crowd had three contacts in these runs.

| | commit, seeds | under 99% | watchers short | longest wait, s | also |
| --- | --- | --- | --- | --- | --- |
| `rtc-kick-off` | f76103c5, 511 | 0 | 0 | 13.1 | Efficiency 0.824. A first picture at halftime took 1.6 s at the median, and 3.1 s at the 99th percentile. |
| `rtc-stampede` | 7645b43e, 511; f76103c5, 512 | 5,348 and 5,011, who waited over 10 s | **1 and 1** | 17.2 and 16.2 | |
| `rtc-small-door` | 7645b43e, 511 to 513 | 0 | **255, 191, 208** | **39, 29, 50** | |

The stampede's one watcher was not traced. In `rtc-small-door` the door has almost no queue. The young, tight mesh falls behind at about 13 s, and queues those who had just started. They then wait in its own queue,
which held one viewer for 35 s even with four standalone trackers.

When an origin of 10 Mbps came back to 4,000 viewers after 20 s, all had a picture again within 4 s, and nobody was under 99% afterwards.

**A loss.** A dear visit had also been a brake. A crowd that brings less than it takes now comes in faster, and more are put out. In the first 85 s of `rtc-crowd`, on three seeds, 0, 0 and 1 were put out
with WebSockets and three contacts. With data channels it was 150, 48 and 18, and with three contacts for that whole crowd, 77, 9 and 2. The number who get three now grows with the upload, for that reason.
In `crowd/cover-1.1`, the part of the base that viewers lose after their first picture rose from 1.8% to 9.1% between f9e1273f and ad86fb48. A slower door did not change that, and WebSockets took back about a third. Both losses were [false starts, and are mended](a-sudden-crowd.md).

## What each change gained

All simulated, and one run each unless it says otherwise.

| change | measured on | result |
| --- | --- | --- |
| one contact, no ping, the time from the first answer, and the data channel | `rtc-small-door`, cut to 100 s, seeds 1 and 2 | Nobody under 99%, against 1,636 in the whole of seed 1. |
| a hold of 0.7 s and twelve round trips, in place of 1 s | 3,333 a second | Newcomers who asked again fell from 1,500 a second to 600, and a queue no longer grew. |
| keeping that hold once the one contact has answered | 600 a second at 20 Mbps | Those who asked again with one parent fell from 90 a second to 7. |
| a first picture in a rush waits for the second | 8,400 in 14 s, and 66,667 in 20 s | 19 of the first had a skip just after their first picture, and none of the second. Most had had one parent, and nothing of the next segment. |
| the seeder halves the door only for a real backlog | 66,667 in 20 s | 14,600 waited at the end, and now none. |
| three contacts for the first 600 | the first 35 s of `rtc-small-door`, three seeds | 112 to 425 under 99% became 0 to 264. |
| three contacts for a source that has a surge of its own | 1,000 decoys behind the newcomers' NAT, 12 to 16 seeds | With one contact, 10 of 12 runs left somebody queued. With three, 2 of 16 did, and before any change, 1 of 12. |

## What failed

A tight mesh that starts from nothing needs well-spread contacts while it grows by over about 6% a second. With four standalone trackers, in the first 25 s of `rtc-small-door`, twelve contacts left
no watcher short on three seeds, three left 19 to 61, and one left 57 to 146. An origin of 3 Mbps cannot pay for twelve: whatever it spends on them comes out of three or four copies of the base.

| tried, with one contact | watchers short |
| --- | --- |
| a door that follows the mesh, letting it grow by 8% a second (3655539b) | 55 to 121, against 76 to 132 who skipped without it. Half of the audience was still waiting at the end. |
| only the census's panel as greeters | 90 to 114 |
| taking two names from each neighbour, so as to walk further from the greeter | 108 to 328 |
| naming viewers two hops away, with their signals relayed for nothing (b70bccfe) | 81 to 204, against 48 to 88 with free signals alone |
| also naming parents that have yet to deliver | 96 to 162 |
| six contacts for the first 600, at the origin alone | 15 and 16, but 579 when seeding fell behind |
| keeping three fifths of a small origin for seeding | 36 to 192, and up to 872 under 99% for the longer queue |

The first guess was clustering. With one contact, 40% of the pairs among a viewer's parents are linked, against 8% with twelve. But every cure for that made things worse. What they had in common was to name fewer of the fast viewers,
who had 22 children each after 8 s with one contact, and 33 with twelve.

## What is left

[A later entry](what-a-host-and-a-mesh-can-take.md) takes up the first two.

- The door follows upload and CPU, and not the mesh. A limit on growth did not help a mesh that starts from nothing. One for a settled, tight mesh has not been tried, and `rtc-crowd` suggests that it would help.
- Turns are spaced by what visits have just cost. If those were a crowd's first, with three contacts each, a small tracker's queue then drains at about two thirds of its upload.
- A crowd that says it is stranded, from as many sources, looks just like real newcomers. They share the few real viewers by lot.
- About one greeter in fifteen ignores the Offer while its download is full, which costs the newcomer 1.5 s.

The first draft of the visit in the lab is 82855bf5, in the history.
