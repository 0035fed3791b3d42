# Arrivals that scale with trackers

**Decided.** A newcomer goes to one lone tracker, and stays with it in a surge. A busy tracker keeps a sample of older visitors, which is [now its panel](one-greeter.md). One that is full refuses at once, which [its door](the-door.md) now does.

## The origin's share

A viewer chose evenly among the trackers in its link, and the link did not say which were members. With three members and four lone trackers, each member would have
had 476 arrivals a second, with upload to spare for about 200. The link now has `members=3`, and visits that come of a viewer's own need go to the lone trackers first.

Returns and the census still go round all of them. Those are 485 a second in all, whatever the audience. They keep addresses at the members for when every lone tracker
fails, and they are what joins the trackers' audiences. Each lone tracker used to ask for 200 returns a second by itself; they now share that.

## A scaled run hides the hard part

`rtc-goal` at 4,000 viewers, with trackers of 2 Mbps, is not a fiftieth of the real one. A tracker holds 4,096 sockets, so there it held everyone, where at full size it holds the last
five seconds' arrivals. The panel of 2,000 was half of the audience. So these runs are of a build with the sockets, the panel and the returns divided by 100 too:
2,000 viewers, trackers of 1 Mbps, cut to about 120 s, one run each.

| | origin, seed | efficiency | first picture, median | tracker bytes a viewer |
| --- | --- | --- | --- | --- |
| each Hello goes to the next tracker | 24 Mbps, 1 | 0.734 | 1.76 s | 8,840 |
| a newcomer stays with one for 4 s | | 0.711 | 1.65 s | 5,850 |
| and contacts may take 70% of a lone tracker's upload, not 40% | | 0.728 | 1.47 s | 7,690 |
| and four times the sockets | | 0.762 | 1.42 s | 8,220 |
| the third row again | 45 Mbps, 2 and 3 | 0.760, 0.768 | 1.47, 1.45 s | 7,620 |
| four times the sockets | 2 | 0.789 | 1.47 s | 8,040 |
| one tracker that holds everyone | 2 | 0.790 | 1.52 s | |
| **the usual sockets, and one visitor in 16 stays 16 times as long** | 2 and 3 | **0.786, 0.794** | 1.57, 1.50 s | 7,630 |
| that, and half as many sockets again | 2 | 0.786 | 1.52 s | 7,710 |

With few sockets, newcomers are introduced only to those who came just before them. The likely result is a mesh that is long and thin, though only its efficiency was measured.
More sockets cure that, at about 70 kB each. The sample cures it for nothing. Half of the sockets then span 40 s, and each takes no more offers in a second than before.

The share for contacts ended at 50%. That gives the six that a newcomer dials at once, at 833 arrivals a second on 100 Mbps.

**A wrong guess** was that the second visit, to check the time, was the main waste. It happens only in audiences under 12,000. The dearer one was a newcomer's second Hello, while its handshakes were
under way, which went to the next tracker and paid for TLS again. Both now stop when the Introduction says that there is a surge.

## Dead and full trackers

A viewer calls the next tracker after 0.4 s of silence. The page did so only once its peer had started, so it also lost the handshakes that it makes during the download. It now moves on by itself.

That same rule is a danger when trackers are slow and not dead: every newcomer then opens a socket to each. These runs are real, with 1,000 arrivals a second on seven cores,
which is more than they could carry. The crowd was short of processor time too, and became cheaper between them, so the rows do not isolate one change.

| | introduced | wait, median | census, of 30,010 |
| --- | --- | --- | --- |
| no limit on messages that wait for the loop | not all, or not in time | | 9,271. The origin's pings waited up to 14 s |
| the gate pauses while 64 wait, and refuses a connection that has waited 0.2 s | three quarters | 5 to 8 s | 20,896 |
| the same, with the cheaper crowd | all | 3 to 4 s | 30,208 |

When the lone trackers are full, newcomers overflow to the members, within the upload that those have always lent to visitors.

Within what the cores could carry, `make kick-off` passes. At 400 a second on four cores, with one tracker silently dead and another added, 99% were introduced within 0.46 s and all within 0.84 s.
The origin spent 2.3 Mbps on visits, and counted 12,506 of 12,006.

With the mesh as it was at the end of this work, the scaled run scored 0.812 to 0.815 on four fresh seeds, with a first picture at 1.53 to 1.59 s. One newcomer in one of them was queued after a picture.

## At full size

`TestKickOffThroughTrackersOutlivesOne` was run three times at 3,333 arrivals a second, with the code of 47688dc1, on 24 cores. Nothing in the test or the product changed between them.

| the cores | introduced | wait, median and 99% | the origin's visits | census, of 100,110 | |
| --- | --- | --- | --- | --- | --- |
| shared with simulations and builds | 99.9% | 6 to 9 s; 36 to 40 s | 32 Mbps | 82,318 | **failed** |
| the same, to find out why | 96% | 8 s; 38 s | 27 Mbps | 79,286 | **failed** |
| taken from that work, by `chrt -r 1` | all | 0.00 s; 0.69 s | 2.9 Mbps | 100,154 | passed |

We had thought that `nice` gave the test the cores. It does not, since each of its processes has a session of its own, and Linux shares the CPU among sessions. A tracker got one core
in the second run, and used two and a half in the third. So a tracker that is short of CPU does not degrade gently: newcomers try the others too, and then the origin.
The 30 who were already watching skipped nothing in any run.

`rtc-goal` was simulated once at its full 300,000, with the same code, on seed 401. It took 9.9 core-hours and 43 GB. Efficiency was 0.799, and 0.753 in the worst 10 s. Nobody was queued or evicted,
and a first picture took 1.48 s, or 2.17 at the 99th percentile. **One viewer was under 99% of the base.** Only two skipped more than once while it was scored. Both had come in the rush, within six seconds of their first skip.
The trackers were 28% busy over the run, at 6.6 kB a viewer.
