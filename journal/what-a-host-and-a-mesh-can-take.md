# What a host and a mesh can take

**Decided.** Knocks are answered before visits begin, and the door spaces its turns by the rate that the host then reaches. The door does not follow the mesh: a newcomer to a tight rush
gives before it takes. Only 600 of a crowd get three contacts. This extends [a visit by UDP](a-visit-by-udp.md) and [one greeter](one-greeter.md).

## A host that is short of CPU

A virtual machine may have 32 cores and get few of them. `make rush` stages that with `-rivals 1`, which has the origin share one core with a busy loop, and `-believed`, the cores that it thinks it has.
Handshakes then stood ahead of knocks in the kernel's and Go's queues. A viewer that heard nothing for 0.3 s called by socket, and its second call cost a TLS handshake, which only the upload limited.

Now each knock and check reports how long it waited. Beyond 40 ms, visits wait. Those that queue show how fast the host really is, and the door takes 85% of that, regaining 3% a second.
This replaces a cut of a fifth whenever visits had lagged by 1.25 s. Handshakes that only tell a turn are now limited by CPU too.

Real, offered 1,000 a second for 40 s, one run each. Half a core can finish about 240.

| believes it has | | admitted a second | in the worst 5 s | sockets tried | three `watch` in the crowd | those watching |
| --- | --- | --- | --- | --- | --- | --- |
| 8 cores | before | 83 | 36 | 257,086 | Two had no picture. | lost it |
| | after | 229 | 193 | 3,516 | All had one, the worst 4.1 s after its turn. | no skip |
| 1 core | before | 209 | 165 | 19,199 | None had a picture. | no skip |
| | after | 227 | 186 | 355 | All within 1.3 s of their turns. | no skip |

The turns of the first second or two are given before anything has been measured, and may run late.

At 60 Mbps, on 32 cores that the origin shares with its crowd, **two runs of six still collapsed**. In those, the virtual machine's cores waited 405 and 266 s for their host, against about 10 s in a good run.
The origin had 50 ms of CPU in one span of 5 s, and the crowd's own reports fell behind, so the runs cannot say how much of the collapse fed itself. Up to 15,000 sockets a second were tried.
They did show that a door which trusts its measure quotes turns 25 minutes away. Turns over two minutes ahead are now slowed by half at most, and after 7 s with nobody held up the rate regains half each second.
With that change, half a core admitted 211 a second for 30 s, and one `watch` of three was 2.3 s late. It has not been run with 32 cores. A third run, whose cores waited 73 s, fell to about 2,000 a second for its last 10 s.

## A tight mesh that grows fast

In `rtc-small-door` the door has no queue, and the tracker takes a fifth of the origin's upload. The shortage is in the audience. At 15 s into the run, by each viewer's own count:

| seconds since it came | 0 to 3 | 3 to 6 | 6 to 9 | 9 to 12 | 12 to 15 |
| --- | --- | --- | --- | --- | --- |
| its uplink in use | 14% | 33% | 62% | 80% | 90% |
| its children | 3 | 8 | 9 | 11 | 11 |

So a newcomer takes the whole base for about 6 s before it pays for it, and goes back for more. With a fifth to spare, such a mesh can grow by 3% a second. At 15 s it is growing by 7%.
A door that kept to 3% would, by calculation, hold some for over 20 s, before their 8 s to a picture. That is why [one that followed the mesh](one-greeter.md#what-failed) failed.
The deficit fell on the oldest viewers, whose parents are the most crowded. Their cover then read about 1.06, which queued newcomers who lacked little, for 20 to 40 s.

Simulated, on the first 40 s of arrivals, seeds 2, 3 and 4:

| change | watchers short | longest wait, s |
| --- | --- | --- |
| none | 277, 4, 42 | 35, 35, 53 |
| standby until 0.9 of the delay | 0, 0, 24 | 34, 53, 49 |
| twelve children for each newcomer | 22, 118, 65 | over 50 |
| lanes | 16, 0, 1,353 | 13, 16, 24 |
| only seeds for the first 1.5 s | 0 on seed 4 | 36 |
| that, and lanes | 0, 0, 0 | 11, 11, 11 |
| that, and no queue at all | 0, 0, 0 | 11, 11, 11 |
| **that, and no queue for those who lack little** | 0, 0, 0 | 11, 11, 11 |

Lanes seemed to be the cure, but they had only kept viewers out of the queue. Those three seeds also flattered the rule. Of twelve fresh ones, six met both targets, three left one to six watchers short, and three left 54 to 480.

**That trust went too far.** It reached to a lack of 0.75, a cover of 0.8 and a lateness of 0.75. The saved scenarios passed, but the whole `rtc-crowd` put out 861 to 927 viewers.
It now ends at 0.45, 0.97 and 0.6, and five seeds of that scenario, cut to 105 s, put out nobody. The price is that a few of the first arrivals are queued again.

What is left is the first hundred arrivals. They are all that the tracker can name, so each has 16 to 19 children, and parents as crowded, who give it 0.6 to 0.8 of a base.
The first dozen are not even told that there is a rush. None of these helped on six seeds: a cap of ten children, seeking more parents while short, refusing children sooner, or five or six contacts for the first few hundred.
Taking every newcomer for part of a rush did, but it would cost any tight mesh 2 s of its first picture.

**Costs**, on fresh seeds, with the wider trust. In `rush/all-at-once`, switches rose from 0.9 to 2.0 a minute, which was not traced, and a first picture from 9.6 to 10.2 s. In `crowd/cover-1.1`, efficiency rose from 0.644 to 0.667.

### A second attempt

The first hundred are each other's parents, and the origin's children. In their corner the cover is about 1.05 for 30 s, where the rest of the mesh has 1.18. The slowest of them lack over 0.45, and queue themselves.
To leave the queue and get a picture takes 12 s, so anyone who is queued after the eighth second misses the target. On the first 35 s of arrivals:

| change | seeds | runs that met both targets | watchers short, in all |
| --- | --- | --- | --- |
| none | 1 to 12 | 2 | 15 |
| no queue at all | 1 to 12 | 8 | 325 |
| a head start of 4 s | 1 to 12 | 0 | 7 |
| no seeds without four children, a wait that goes by the present lack, and a head start up to a cover of 2.5 | 1 to 24 | 4 | 4 |
| that, and more trust for those whose first parents report no lateness (ff0607ce7) | 1 to 24 | 10 to 13 | 150 to 233 |
| that, and four contacts for the first 400 | 1 to 24 | 14 | 811 |
| only the first two of those three | 101 to 124 | 5 | 36 |
| none | 101 to 124 | 7 | 28 |

So the one change that looked safe was no better on fresh seeds, and none was kept. In a third of the runs the corner is really overloaded, and whatever shortens the waits there costs watchers their picture.
With the queue off, a cap on children, more parents while short, and fewer founders did not help. A door that follows the mesh cannot help: to keep every wait under 20 s, it must still let the mesh grow by 15% a second.

## A lone arrival

Medians of nine, in ms from the navigation, at 50 Mbps and a round trip of 70 ms. Each pair was run in turn, on a busy machine.

| | script | tracker's Challenge | offers sent | first parent | picture |
| --- | --- | --- | --- | --- | --- |
| release 0.4 | 535 | 728 | 805 | 1,255 | 1,767 |
| by UDP, once the script has come | 548 | 1,102 | 1,106 | 1,583 | 2,146 |
| release 0.4 | 531 | 719 | 825 | 1,287 | 1,881 |
| **by UDP, from a script of 8 kB** | 542 | 677 | 798 | 1,261 | 1,827 |

The browser took 0.19 s to start its WebRTC and send the knock. The knock, the check, DTLS and SCTP then took a round trip each, where that benchmark's WebSocket takes two in all.
A small script comes three round trips before the player's, and the visit is then open before the offers are ready. Sending only the knock from it gave the Challenge at 973.

## Founders

At 6 Mbps, 1,666 founders with three contacts each cost 900 arrivals, and the door spaced its turns by their cost. With 600 it admitted 332 of 333 a second, against 322. With none, `rtc-small-door` left 5 to 265 short on every seed.

## Smaller mends

- **Greeters were booked without limit.** A thousand false viewers, all saying that they were stranded, booked six real ones 90 s ahead. A newcomer then had no picture in 10 s, in five fresh sieges of five.
  The suite mostly missed it, because earlier attacks had used up those sources' referrals. Bookings now stop at 5 s, and at half of that for a source that keeps asking. In four sieges, the picture came within 3.8 s.
- **A viewer that stalled at its turn went to the back.** It was allowed one more call, but by UDP it knocks first, and the quote took no notice.
- **Knocks over IPv6 drew 8% more than they took.** Leaving one in five unanswered suits only IPv4. The account is now in bytes. A lone knock must be answered, so it still draws up to 1.36 times its size.
- **`worst_1pct 0`** came of a run cut to 28 scored segments, where the figure needs 30. Such figures are now `unmeasured`.

Two back-offs stay beside the door, since it cannot reach their viewers: those who have no UDP and are reset untold, and those who are inside and can connect to nobody.

## Against the targets

| target | result |
| --- | --- |
| `rtc-small-door` | **Missed on most seeds**: 7 of 24 fresh ones met both targets, on its first 35 s of arrivals. The longest wait was up to 48 s, and seven runs left 1 to 16 watchers short, for the reason above. |
| `rtc-stampede` | **Not run again.** It last left one watcher short, who has not been traced. |
| `rtc-kick-off` | It held [in one shortened simulation](one-greeter.md#results), and [in one with a longer halftime](where-the-time-goes.md#what-it-says), at f1692158. [The results](../docs/results.md) have any later run. |
| the door's rate follows the mesh | **Not done**, for the reasons above. The two back-offs remain. |
| 3,333 a second at 60 Mbps | **Held in one run of three**, and the other two were starved, as above. That was before [the door was mended for stalls](a-door-after-a-stall.md). |
| both rates at 60 Mbps, on the release | [Five of six runs met their rates, and two of those had a late picture](runs/release-0.5.md#the-last-runs). |
| 3,000 of 10,000 | **Held in two runs of three**, of 40 s, likewise. |
| in proportion at 6 Mbps | Held at 333 a second. **Missed by 3% at 1,000**: 291 a second for 300, in one run at 17c6e726e. A crowd's first 15 s cost 1,900 to 2,100 bytes an arrival, and from 30 s on it admitted 298 to 307. |
| a picture within 2 s of the turn, and no skips | Held in the four runs at 60 Mbps that did not collapse, and within 0.7 s in that run at 6. |
| no collapse after a stall | **Missed in 2 stalls of 15**, by up to 8%: [see there](a-door-after-a-stall.md#a-stall). |
| a lone arrival no slower than in 0.4 | **Met for the exported page**, as above. A player in another site's page is still up to 0.3 s slower. |
| `make floods` | **Met** at 1769038e2, from one address and from 100, on six cores. No flood cost a skip, and a newcomer had a picture within 3.4 s. The last two floods of each were run against a fresh origin. |
| bytes and CPU for an arrival | 1,660 to 1,760 bytes and 1.9 to 2.1 ms, against 4,730 and 3.2 by WebSocket, and [a floor](a-visit-by-udp.md#bytes-and-cpu) of about 1,350 and 0.8. |
