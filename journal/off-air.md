# Has the broadcast stopped?

The guesses described here have since been [replaced by evidence](evidence.md).

**Problem.** When manifests stop coming, a viewer has to choose. If the broadcast goes on without it, it owes a skip for each segment as it falls due,
and the word `queued`. If the feed has paused, it must skip nothing: the next segment keeps the next number and gets a later due time, so a skip throws
away video that is yet to be made.

It used to ask its parents, and take their having nothing newer for a pause. But they can be as cut off as it is. We patched that three times: with a count of
witnesses, with rumours of newer segments, and with a bit from the tracker that rested on other viewers' word. At 61066ad, 3 of 300
[near copies of seed 292](choked-uplinks.md) and [seed 5922](fault-explorer.md) still had skips reported seconds late, or a viewer in the dark untold.

**Options.**

| | for | against |
| --- | --- | --- |
| The origin signs a notice of a pause, which spreads like a manifest | It reaches any audience, and cannot be forged | A dead origin signs nothing. If its encoder died too, everyone would skip up to 30 s of what follows. It needs the key outside the publisher, and a rule against replay |
| Numbers follow the clock, so that a skip is always right | No choice to make | A pause would leave a gap in the numbering, against promise 4 |
| **Ask a tracker for the origin's newest segment** | It is already trusted with the time, and a starved viewer already asks it | It may have died with the origin, and a choked viewer cannot reach it |

We built only the last. We had [turned it down once](choked-uplinks.md), as a choked viewer's answer comes too late. That stops mattering once the burden is
reversed: a viewer skips on the timetable *unless* it has asked and learned that nothing was made.

**What it does** (`peer/offair.go`).

- An Introduction names the origin's newest segment. A tracker that stands alone learns it from the origin's pings.
- A viewer whose next manifest is overdue says Hello at once, and sends each parent a Probe just behind it.
- If a tracker names a later segment, the broadcast goes on. The viewer skips on time, for as long as that lasts, and is told `queued`.
- If a tracker names none, or none answers although a Probe came back, the broadcast is off air. A tracker swamped by a whole audience asking at once
  thus gives the right answer by giving none.
- That holds for one delay from the Hello, since nothing made later can be due sooner. A viewer that cannot renew it goes back to skipping, until 30 s
  after the last segment that it knew of.

What parents advertise no longer decides a skip, and the witnesses, the rumours and the bit are gone. If no tracker answers, a parent that offers the next manifest
and fails to send it is still reason to say `queued`. On air it costs 8 bytes in a Hello and in its answer.

| 300 near copies of seed 292 | runs with a violation |
| --- | --- |
| before (61066ad) | 3 |
| asking the tracker, with AskContacts for a probe | 24, of which 7 had late skips |
| a Probe that carries the Hello's nonce, and the newest segment taken even from a stale answer | 8, none with late skips |
| counting the skips that pass before the news of a return can arrive | 3 |
| asking twice in a delay however short, and never saying `off_air` while choked | **0** |

The first try looked cheaper, as it needed no new message. But Contacts has no nonce, and in a queue of seconds an old answer can pass for a new one.
These runs were what we tuned on. For others, see [below](#what-it-cost).

**Found in review.** The first version passed all of that, and [a reader](independent-check.md) broke it three ways (mended in 6ba0279).

- One lost Hello, or a freeze of 4 s, let the belief in a pause lapse, and the viewer skipped at once everything since the pause began: up to 29 segments yet
  to be made. Now a pause that a tracker has confirmed ends the timetable for good, and a Hello is given time to be answered and a second try.
- With one bad tracker of two, drawn at random, a stranded viewer could ask only the bad one for a whole delay. It now takes them in turn, and keeps the later answer.
- On a long path, one answer quicker than the rest set a standard that no other met, and the viewer never played. Round trips are now compared with their neighbours.

**Sleeping into a pause** ([finding P](independent-check.md), mended in d7b2118). A viewer that woke with a segment already due gave a tracker half a second, and then skipped
everything since the pause began. We had hurried for nothing. What fell due in its sleep is late however soon it is reported, and what is made after it wakes cannot be due for a delay.
So it now asks for that long, taking the trackers in turn. Of the 70 stories in the test, with lost Hellos, dead trackers and a second freeze, 49 lost video before, and none does now.
The price is that one which wakes and hears from nobody is told nothing new for that delay. Asking every tracker at once would not have helped a link that is slow to come up, so we did not build it.

The same change gathered the rules into one function, which gives one of [five beliefs](../docs/protocol.md#duties). It is easier to follow, but no shorter.

**Left.** Three cases cannot be told from their opposites by anything that the viewer can reach.

- Every tracker is silent, the origin is not, and the viewer's parents answer but have had nothing for a whole delay. It says `off_air`, and reports its skips late.
- No tracker has confirmed a pause, and in its first 30 s neither a tracker nor a parent answers: for 0.6 of a delay as it begins, or a whole delay from the last answered Hello or from waking.
  It looks just like a choked uplink on air, where skips are owed. It says `queued`, and loses as much of what follows as it skipped. This no longer befalls one that [had only the origin, and hears nobody at all](#silence).
- A tracker confirms a pause, and the viewer is cut off from everyone before the feed returns. It says `queued`, and reports its skips only once it hears again.

And in an audience of many thousands, a viewer asks as seldom as every 30 s once an outage is long, to spare the trackers. If it is then left out when the
broadcast returns, it can be that slow to find out.

## The time

A tracker's answer puts the origin's time between two bounds, a round trip apart. The viewer took the later bound, so as never to be late, and so played
[up to 1.7 s early](independent-check.md) if its Hello had waited at a frozen tracker. It would wait half a delay for a better answer, but then played anyway.

Now (`peer/clock.go`) it does not play more than 0.9 of a segment before the *earlier* bound says that a segment is due, so no passing slowness can make it early. And while the
bounds are too far apart for that to be sure of being in time, it shows nothing, is told `queued` in due course, and keeps asking. The count of answers starts
again when a clock jumps.

A viewer on a path that long must still play, so at first we let it after any three answers. In seed 296 an origin's full uplink held three in a row
for 724, 628 and 367 ms, with segments of 250 ms, and 541 segments were played late. So next we required four round trips in a row within a tenth of each other.
That was wrong twice over ([finding N](independent-check.md)): under jitter it took minutes, and it still played by the earlier bound, which on a long path is late.

No exchange of messages can show how a steady round trip divides between its two ways, so with bounds wider than a segment every rule is wrong on some path.
From 0c211d7 the viewer waits for four answers and 8 s, and goes on asking until it has twelve. It plays by the middle of the bounds, if that is sooner than the old
rule. Two things move it to the later bound, where it cannot be late: a way back that varies, as a queue does, and a manifest that comes before the middle says it was made.
Neither is proof, since an encoder may run a segment ahead, but a false alarm only makes it early.

We also tried always playing by the later bound (9ddf041), which makes "never late" unconditional. But it is over a segment early on any even path longer than two.

| | four steady trips (305229b) | the later bound | **the middle, unless** |
| --- | --- | --- | --- |
| `layermesh sim scenarios/extra/far.toml`, seeds 1 to 3: violations | 17,076; 16,495; 19,569 | 23,236; 23,275; 23,268 | **0; 0; 0** |
| the same: `join_p50_s` | 7.6, 7.2, 7.3 | 8.7, 8.2, 8.2 | 8.5, 8.3, 8.5 |

Each row below is 20 scripted viewers, made with `farFromTracker` in `peer/clock_test.go`, whose parents are near. It gives the longest wait for a picture, and
how many played any segment late, or over a segment early, in the minute after.

| segment; way there; way back, in ms | four steady trips | the later bound | **the middle, unless** |
| --- | --- | --- | --- |
| 1,000; 500 to 750 each | 85 s | 12 s | 12 s |
| 250; 150 to 300 each | none in 3 minutes | 8 s | 8 s |
| 1,000; 1,200 each | 12 s, 20 late | 12 s, 20 early | 13 s |
| 250; 400 each | 6 s, 20 late | 8 s, 20 early | 8 s |
| 250; 350 to 450 each | 33 s, 20 late | 8 s, 20 early | 8 s, **20 early** |
| 250; 20; 350 to 750 | none in 3 minutes, 14 late | 8 s | 8 s |
| 1,000; 20; 1,300 to 1,900 | 145 s, 20 late | 13 s | 13 s |
| 1,000; 0; 1,800 | 13 s, 20 late | 11 s | 13 s |
| 250; 350 to 750; 20 | none in 3 minutes | 8 s, 20 early | 8 s, **1 early** |
| 1,000; 1,300 to 1,900; 20 | none in 3 minutes | 13 s, 20 early | 12 s |
| 1,000; 1,800; 0 | 12 s | 11 s, 20 early | 12 s |

Our first form allowed for a queue of twice the way back's mean variation, not ten times. It passed every test, and 19 of 20 played late on the path of 1,300 to 1,900 ms back.

**Left at 0c211d7.** A viewer can be over a segment early if the way there alone always takes over a segment, which the old rule never allowed. It is late only if the way
back always takes over 0.9 of a segment and 100 ms, exceeds the way there by over 200 ms, hardly varies, and its manifests are held up as well. And one whose trips do agree now waits up to 3 s longer.

With this and the longer wait on waking (f502363), `layermesh explore` fails seeds 122, 296, 441, 674, 869 and 1175 of 1 to 1,200, none with a violation. Each also fails at 305229b,
where we ran the first 300 and those four. Seed 292's scenario has no violation under seeds 1 to 100, before or after.

## Every answer counts

A reader's scripts still got [three wrong answers](independent-check.md) out of all this (N, P and T). Each came of throwing evidence away. So the rule now (2ead1d1) is that **an answer is
evidence about the time since its own Hello was sent, however late it comes, and evidence is only ever added to.** The viewer keeps three things, and none goes back:

| what it keeps | what was thrown away | what that cost |
| --- | --- | --- |
| The latest Hello known to have got out | Any answer to a Hello or Probe that had since been repeated | A slow tracker was as good as none, so a pause cost up to 29 segments |
| The latest due time that any tracker has named | That of a segment whose number had jumped, once it was due or another tracker had answered | `off_air` while the broadcast ran |
| The bounds on the origin's time, which only narrow, but for drift or a clock that jumps | The same slow answers; and it stopped asking after twelve | No picture beyond 4 s; early until the next appointment, up to 20 minutes |

Evidence must also be asked for in time. A viewer does not back off while it is `asking`, and backs off no more than a stranger while it waits to know the time. When a manifest falls overdue it tries
each tracker once without backing off. While its bounds are too wide it asks again whenever its doubt has lasted a quarter longer, so a mistake outlives its cause by about that quarter.

Answers now come sooner, so the wait before a guess is six round trips, where four made one after another used to take about as long. And jitter on both ways is no longer taken for a queue on the way back: it moves a picture no more than 0.7 of a segment before the middle, unless the way back varies half as much again as the way there.

Each row is 20 scripted viewers made with `farFromTracker`, on seeds that nothing was tuned on. *Lag* is how old the newest segment that parents hold is. These are the rows, of 25, in which anyone was wrong or had no picture.

| segment; way there; way back; lag, in ms | before (4410f7e) | after (8d1a883) |
| --- | --- | --- |
| 250; 350 to 450 each | 20 early | 2 early |
| 250; 250 to 450 each | 6 early | 1 early |
| 1,000; 1,000 to 1,500 each | 16 early | 1 early |
| the same, with a lag of 2,000 | 13 early, and not all had a picture in a minute | 1 early |
| 1,000; 2,100 to 2,150 each | no picture | none wrong; a picture within 26 s |
| 1,000; 3,000 to 3,500 each | no picture | none wrong; within 38 s |
| 250; 350 to 750; 20 | 4 early | 1 early |
| 1,000; 1,200; 1,200 to 1,400; 2,000 | 3 early | **10 early** |
| 1,000; 20 to 220; 1,300 to 1,900; 2,000 | 1 late | none wrong |
| 1,000; 20 to 60; 2,500 to 3,100; 3,000 | 9 late | none wrong |
| 1,000; 20 to 220; 2,500 to 3,100; 3,000 | 5 late | **10 late** |
| all 500 viewers | 62 early, 15 late | 16 early, 10 late |

Two rows are worse. Our first form leaned only for jitter that was three times that of the way there. On the tuning seeds it had nobody early where both ways jitter alike, but 58 late, where the old rule had 16.
A late picture breaks a promise, so we dropped it.

`layermesh explore --seeds 300` fails none, before or after. Of seeds 301 to 1,200, the same two fail on both sides (341 and 733).
`layermesh sim rough --viewers 2000`, seeds 11 and 12, has an efficiency of 0.910 and 0.904 before and 0.911 and 0.904 after, with the same joining times and nobody under 99%.
`scenarios/extra/far.toml` has no violation on seeds 1 to 3, before or after.

### What cannot be known

- **The time, from round trips longer than a segment and 100 ms.** A viewer whose Hellos take 2.5 s and whose answers take none receives just what one does whose path is 1.25 s each way and whose
  origin's clock is 1.25 s further on, so any moment to play is over a segment early for the first or over 100 ms late for the second. Only waiting can tell a spell from a path, and a spell can outlast any wait.
  Never playing would never be wrong, but would give no picture to anyone in `far.toml`. So the viewer says `queued` while it waits, and then guesses.
  Scripted, with segments of 1 s: 2.5 s there and none back plays 1.25 s early; none there and 2.5 s back, with parents 3 s behind, plays 1.25 s late.
  A signed manifest shows only that the time is no *earlier* than its making, and the viewer uses that already. Near parents could tell it their time, but that takes a new message,
  lets liars spoil a guess that is right on an even path, and is no help when the slow part is the viewer's own link. We did not build it.
- **A pause, when others are heard but nobody answers.** A viewer whose uplink is dead cannot tell a pause from a broadcast that goes on without it and its parents. In the second it owes a skip when each segment is due, and in the first
  that same skip throws away a segment yet to be made, since none is reported twice.

## Silence

**Problem.** We had a viewer that hears nobody skip on the timetable for 30 s. The smallest broadcast meets that: one viewer, and an origin that
dies with its encoder. It cannot know, but its two mistakes are not alike. A skip reported late loses nothing, and a prompt one is not owed by a viewer that was cut off or whose origin was down. A skip made early loses video for good.

| option | verdict |
| --- | --- |
| Take the skips back when a signed manifest shows that one was early | It would save the video in every case, but hands the player a number twice, against promise 2. Not built |
| Presume for less than 30 s | Only shortens the loss, and leaves a viewer that is choked for longer owing skips. Not built |
| Do not presume if the origin itself fell silent | Passes a script with the origin for a parent, but still skips 29 when a link goes down |
| Do not presume if nothing is heard | Passes both |
| The same, unless the viewer already knew itself choked or left behind (95430c7) | Passes both, but **breaks promise 2** for a viewer whose download dwindles; see below |
| **The same, and only if the origin alone has ever fed it** (76b3a97) | Passes the script with the origin for a parent, and keeps promise 2. Any other viewer whose link goes down as a pause begins still loses what it skips |

The third and fourth were tried only in a working tree. A viewer that only the origin has fed, and that has had no frame from anyone for 2.5 s, says `queued` when a segment falls due, and skips nothing on a guess
until a delay after it hears again. Without that delay, the first advert to come would set off all the skips before a tracker could answer.

**A wrong guess.** At first the rule was for every viewer. We took the risk to be one that is on air and not cut off, but has lost every neighbour while the tracker is too busy to answer, and so
reports late. We looked for one, and found no violation in any of these:

- `layermesh explore --seeds 2000`, all clean (made before 02923b1 was merged; seeds 1 to 400 again after); and seed 292's scenario, of choked uplinks, under seeds 1 to 100.
- Eight runs of `fast-exodus`'s audience at 2,000 viewers, in which 80% or 90% crash at once, the fastest or at random. The tracker's `replyShare` was cut to a hundredth, as if for 200,000.
  That is too few viewers to rule out one in a real 200,000.

[A reviewer](independent-check.md#from-a3909a5-to-76b3a97) found a plainer one. Behind a download that has all but failed, one block can take longer than 2.5 s to arrive, so a viewer
that is still connected hears nothing. It reported skips up to 21 s late. The explorer never cuts a download by more than half, and so could not show it. We kept the rule only
for the case that called for it, since a broken promise is worse than a known loss. A viewer that only the origin has fed can still be misled in this way.

We also ran one `layermesh watch` on loopback with each build. It joined 2 s before a feed of 15 segments; the origin was then killed for 30 s, and a new feed made 30 more.

| | before (a3909a5) | after (95430c7) |
| --- | --- | --- |
| segments played, of the 30 | 6 | 30 |
| told `queued` before its first picture | for 1 s | no |

## Arriving in a pause

A newcomer was wrongly told `queued` in two ways, both mended in 2127658.

- **It came up to 3 s before the feed started**, too late to conclude that there was a pause. Its window reached back to segments from before the pause, and it counted them as missed.
  Now it keeps the newest segment that its first answer named, and holds none up to that against the mesh once that one is past due.
- **It came early in an outage, and no parent had a manifest.** It gave up on joining after 4 s, but could not say `off_air` until the last segment was past due, as it does not know how long a segment is.
  We thought of taking 3 s without a new one for a pause, which would be wrong for long segments. Instead the 4 s now run from the latest Hello to find that nothing has been made since it came.
  It stays `joining`, and asks, until it can tell.

One that no tracker answers is still told `queued` after 4 s. So, for a moment, may one be whose first answer is over a segment in coming, if the feed starts meanwhile; that is by reading alone.
Of the explorer's seeds 1 to 400, the change altered what was played, sent or told in one, and none fails.

## A busy process is not a full downlink

A tab that is held up reads every frame late, which is also the sign of a full downlink. In a script with pauses of 600 ms, one after another, the viewer cut its
download to the base. It now disregards any half second in which its own timer was late.

## What it cost

| | before (61066ad) | after (7cff15a) |
| --- | --- | --- |
| `layermesh explore`, seeds 1 to 600: failed | 5 | 9 |
| seeds 1 to 2,000 | 17 | 23 |
| seeds 7,001 to 8,200, which nothing was tuned on | 15 | 19 |
| 32 seeds that failed on either side, each with its longest round trip 1 to 8 ms longer: runs with a viewer under 99% | 162 of 256 | 153 of 256 |
| `layermesh sim rough --viewers 1000`, seeds 1 and 2: efficiency | 0.901, 0.901 | 0.900, 0.901 |
| the same: `join_p99_s` | 2.35, 2.55 | 2.35, 2.55 |

None of those runs has a violation. More seeds fail than before, and we cannot rule out a small real cost. But a longer Hello shifts the timing of every run, and
the marginal seeds, when run many times, do no worse. With `rough`'s origin down for 20 s and not 2, all 1,000 viewers are told `off_air` once and none `queued`, before and after.
