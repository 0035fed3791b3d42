# One queue, at the door

**Decided.** The door does not follow the mesh. A tracker spends an idle door on contacts instead: at 60 Mbps, the first 7,700 of a rush are given four each, where 600 had three and the rest one.
All figures are simulated, one run each. The switches that they were measured with are in 08867fc0.

**Problem.** With 100,000 arriving in a minute at a cover of 1.45, up to 921 watchers lost the base, and some waited over 30 s. Two newcomers in five put themselves in the queue, at random.
The proposal was to let viewers in only as fast as the mesh can make them useful. Waiting at the door costs nothing, so the random quitting could go.

## What the law could be

- **What a tracker knows in time** is how many it has let in. It cannot know who pays their way, since an uplink is measured only by serving. So in a real overload or an exodus, the viewers must still decide who gives way.
- The census hears of the supply about 3 s late, and in a young mesh the votes are twice too high. It could lift the pace for a rich mesh, by a median that liars cannot move. But a turn that has been told cannot be brought forward.
- That leaves a rate of `r + g × audience`, with each tracker taking its part of `r`.
- **The limit of 20 s leaves little room.** A first picture in a tight rush takes 10 s, so the door may fall 10 s behind. Under that law the audience grows by `g ÷ (1 − exp(−g × t))` a second, at a time `t`.
  That is always more than the `1 ÷ t` of an even ramp. So the law makes a young mesh smaller, and never slower in its growth. Only a door that first lets thousands in does that.

We tried it before we built any of the census's part.

## The door

The audience is `rtc-tight`'s. *Half* is 12,500 in 15 s at an origin of 30 Mbps, and *real* is 25,000 in 15 s at 60, which is the start of the run of 100,000. Runs last 36 to 40 s.
*Lenient* viewers count invited links in the cover, and never quit at random. *Giving* ones also pass blocks on for 5 s before they take any, and not 2.

| half, seed 1 | viewers | watchers short | median wait, s | waited over 20 s |
| --- | --- | --- | --- | --- |
| as it was | | 83 | 9.9 | 1,645 |
| no pace | lenient | 278 | 9.9 | 799 |
| no pace | giving | 43 | 12.7 | 79 |
| 150 + 12% a second | as they were | 957 | 18.3 | 1,828 |
| 150 + 12% | lenient | 604 | 18.3 | 751 |
| 50 + 30% | lenient | 613 | 16.3 | 4,279 |
| 4,000 at once, then 6.5% | lenient | 33 | 13.9 | 59 |
| the same | giving | 13 | 16.6 | 4,113 |
| 400 + 5% | lenient | 4 | 14.3 | 22 |
| 400 + 5% | giving | 18 | 17.1 | 2 |
| the same turns, waited for inside the mesh while passing blocks on | giving | 103 | 16.5 | 96 |
| 400 + 5%, and the upload that this frees is spent on contacts | lenient | 0 | 14.1 | 0 |
| no pace, and four contacts for the first 3,000 | lenient | 5 | 9.7 | 26 |

A steep law keeps the growth high just when there are pictures to lose. A gentle one works, and for some minutes looked like the winner. But its last row changed two things, and the other one did as much by itself.

Giving for longer has a fault of its own. The first hundred come before the tracker sees a rush, so they take segments that all the rest only seed, and starve a few seconds after their first picture. They were 36 of those 43.

## Contacts

*Open* viewers never queue, and never waive a safe start. That is no design for an overload. It shows what the mesh can do by itself.

| real | seed | viewers | watchers short | segments lost | median and longest wait, s |
| --- | --- | --- | --- | --- | --- |
| as it was, cut to 30 s, in an earlier study | 7701; 7702 | | 552; 958 | 4,931; 10,843 | |
| 800 + 5%, with what contacts that affords | 7702 | lenient | 42 | 503 | 14.4, over 30 |
| 800 + 5%, and four contacts for 14,000 | 7702 | open | 2 | 7 | 13.9, 16.0 |
| no pace, and four contacts for 8,000 | 7702 | open | 0 | 2 | 9.7, 13.9 |
| that, only while the door has no queue | 7701 | open | 0 | 3 | 9.6, 13.7 |
| the same, with three contacts | 7701 | open | 0 | 7 | 9.8, 15.0 |
| **the same, with four** | 7701 | as they were | 2 | 25 | 9.7, over 30 |

In *half*, open viewers with one contact left 33 short, and with four for the first 3,000 or 6,000, one or none in three runs.
So the pace adds 4 s to every wait, and nothing else. The long waits that are left come from viewers who queue themselves, and no door can mend those.

We take the cause to be mixing: [with one greeter](one-greeter.md#what-failed), 40% of the pairs among a viewer's parents are linked. That was not measured again.
Later arrivals do well enough with one contact, once there is a mesh for it to lead into.

## What it costs

Three more handshakes take 1,350 bytes of the origin's upload, and all of them together 1.5 s of it. These runs have the viewers as they were.

| | before | after |
| --- | --- | --- |
| the first 20,000 of `rtc-kick-off`: median and longest wait, s | 7.7, 13.1 | 7.4, 12.8 |
| 4,200 tight viewers in 15 s at 10 Mbps, seeds 1 to 3: watchers short | 12, 31, 25 | 29, 1, 1 |
| the same: median wait, s | 11.5 | 12.0 |
| 1,750 in 35 s at 3 Mbps, **if it too gave four**, to the first 416: watchers short | 1, 0, 10 | 0, 0, 179 |

So an origin under 4.3 Mbps gives no more than it did. We did not trace that run, but [earlier ones like it](one-greeter.md#what-failed) had let seeding fall behind.

**Limits.** A rush that fills the door gets few of these contacts, so that it waits no longer than before. A tight audience that comes at 3,300 a second is therefore not helped.
False newcomers can use up the allowance, which leaves things as they were.
