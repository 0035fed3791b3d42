# Many machines

**Problem.** The swarm had run only on one machine. A full `cup-final` is 2,000 cores, which we could afford once at best, so smaller
runs had to say whether it would work. The runs, by letter, are in [results-machines.md](../docs/results-machines.md).

## A wrong guess: BBR

On four machines the mesh met every target, but all four hosts said that they had fallen behind: in many seconds, over 1% of
packets were 100 ms late, with the processors three quarters idle and next to no retransmissions. The machines default to BBR, which
all but stops for 200 ms every ten seconds, so d5c48f7 put the links on Reno.

| | hosts behind | bad seconds of the worst | its p99 lag | efficiency |
| --- | --- | --- | --- | --- |
| BBR (A) | 4 of 4 | 29 | 46 ms | 0.935 |
| Reno (B) | 4 of 4 | 28 | 48 ms | 0.935 |

It changed nothing, and was taken out. The provider's tunnels are themselves TCP, so the stalls may well be theirs; we did not
prove it. They matter less as hosts multiply, since each link carries less: at 64 machines every host kept up.

## How many writes

The climb alone would have misled. Read from outside, a machine's processors were 58% busy among 16 and 68% among 64, with the same
viewers and the same bytes, because its writes had tripled. Inside, the host itself grew only from 1.58 to 1.72 ms a viewer. The rest is
the tunnels, which the host cannot see. So 48 machines were given three hosts each, for nearly the links that one has among 500:

| limit on a machine's writes | CPU from outside | hosts behind | mean packet lag | efficiency |
| --- | --- | --- | --- | --- |
| 8,000, the default (G) | 87% | 3 of 145 | 3.8 ms | 0.937 |
| **5,220** (H) | 77% | 0 | 14 ms | 0.931 |

H also had a tenth of its audience replaced, so the loss of 0.006 is the most that the lag can have cost. Among 500 machines some will be
slower than any of these, and one that saturates fails its viewers, so we chose room over promptness, and would
use `--max-writes 5500`.

## The full run was lost to its start-up

Machines are paid for from when they are ordered. The provider's guide gave about six minutes to start 490, so we planned on
about 460 core-hours in all, of 700 that were left, and ordered them at once. They took 19 minutes, in one request that could not be watched or
cancelled. By then 55 core-hours remained, and four minutes of `cup-final` alone take 130, so they went back without running it.

The mistake was to rehearse everything but the order. The one hint had been there: a dozen machines started in about 50 s and 44 in about 100 s,
which in a straight line is 13 minutes for 490. Next time, time an order of 100 first, and budget from that. Ordering in batches costs more
when all goes well, since the first machines wait for the last, but each batch is a chance to stop.

## Shortening the payload, and nothing else

What was left of the budget could not start 2,000 cores again, so the full audience had to fit on a third as many. The plain way is
a small stand-in for each block, hashed in its place. But then the manifest signs something that is not the segment, the origin saves
less, and the core needs a length that is not its block's. We shortened only what crosses a socket: layers repeat every 64 bytes,
and a host sends the first 64. The core and the origin cannot tell. The price is that viewers still hash 400 kB a second each, a fifth of the profile.

That alone saved little, since a viewer's cost had never been its bytes. These ran in turn on a busy machine, with 1,250 viewers on one host of
four cores for 45 s, so differences under a tenth are noise. Only the third row was committed (0c34e56).

| | CPU ms a second | timers' p99 lag | efficiency |
| --- | --- | --- | --- |
| shortened, and no other change; two runs | 2.02, 1.83 | 17, 15 ms | 0.887, 0.885 |
| a viewer's packets and its timer in one visit, in place of a wheel of packets | 1.91 | 24 ms | 0.888 |
| **and huge pages, and no second look at a block that came shortened** | 1.55 | 31 ms | 0.888 |
| and a round of 20 ms | 1.36 | 47 ms | 0.891 |

The single visit showed no gain here, and stayed because it is less code. The longer round would have spent the 50 ms that a bucket holds.
On rented machines with nothing else to do, the third row took 1.1 to 1.25 ms, with a lag of 12 to 14 ms.

## One machine in 80

Four machines predicted that the run would hold, with timers at most 47 ms late. Among 80, the median host was much the same (a p99 of 14 ms),
but one lost over half of its processor time to its hypervisor, and its viewers alone missed the base (run M). We had sized for the spread in speed
among earlier machines, 1.25 times the median at worst, and had never looked at stolen time.

The mesh did its part: 2,500 neighbours who stalled every few seconds cost nobody else a segment.

That machine was behind from its ninth second, so a short load beforehand should find its like. For a second run, which was to be the last whatever it gave, we
ordered eight machines to spare, loaded them all for 22 s, and left out the eight that lost most. Nobody skipped a segment (run N). It was a near thing
even so: a viewer plays 250 ms before the deadline, and the worst timer was 262 ms late.

The orders went as measured this time: 88 machines in 200 s, and then 84 in two batches, with a chance to stop between. Each run took about 95 core-hours, a third of them to start.

## Making a power cut prove something

An origin that lost its last segment would give the same number to the encoder's retry, and viewers would see nothing wrong. An encoder's
receipt would also mend the loss. So the encoder showed none, the disk was read after each cut and before the restart, and an unsynced
file beside it showed that the cut had really dropped writes.
