# A turn for each viewer

**Decided.** A pass names its turn, and nobody else can use that. A turn that was told and is not in the book stands all the same, within a tenth of the door.
The door holds turns while it is away, and puts none off more than twice. This extends [a door after a stall](a-door-after-a-stall.md).

## The problem

The book knew only sources. Whoever called from an address used its first turn that had come, and whoever knocked was told its last. That is right for one viewer.
Of 24 behind one address, with no fault at all, 14 were sent back at their turn, and came up to 27 s late.

## The options

| option | result |
| --- | --- |
| Honour any genuine pass, and keep no book | Not built. A quote costs nothing, so one source could hoard 250 a second and bring them all. |
| Tell viewers apart by their ports | Not built. A browser knocks, reserves and calls from three different ones. |
| Give every knock from an address a late turn, while one of its turns is put off | Not built. Each such turn makes the queue later, which puts more off. |
| **Match a pass with its turn by its time** | 21 of 21 came in at their turn. It changes no message. |

A knock still says nothing of who sent it. So an answer is repeated only to an address that seems to be one viewer, and the turns of any other are put off only as a last resort.
The gaps that are left, such as a reservation that was lost, come under one rule: the door takes the caller's word, for a tenth of its visits. That is all that a liar gains.

## Ranks

A turn is ordinary, held over, put off or firm. One that is put off a second time goes ahead of the late lane, and is then firm.

**What failed.** At first, a turn from before a restart counted as put off once. After an outage of 3 s, all of them then went to that front lane, which grew to 11 s,
and a quiet channel's newcomers waited behind them. They now join the ordinary late lane, and a turn that was brought forward is firm.

## What is left

- A socket can show nothing before its handshake, and a browser's cannot choose what it sends. So viewers with no UDP at one address can still take each other's turns.
  The holder then comes in on that tenth. If newcomers there take more than that, some are sent back.
- An address that brings hundreds within one round trip can be quoted more than 5 s before the turns that are free. Those too depend on that tenth.
- An office on a quiet channel has its turns brought forward within that tenth too.

## Stalls

A viewer that holds a turn no longer tries a socket while the door is silent. In virtual time, at 90 arrivals a second, a stall of 5 s then brings 436 sockets in place of 631, and one of 10 s
1,067 in place of 1,749 (three runs each). Before and after, the door is back at its rate within 3 s of a stall of up to 5 s.

`make stalls` is not mended. It was tried only on four cores of a computer with a load of 140 to 240. At 2 and 4 Mbps, release 0.5 missed the rate after 4 stalls of 15, and this code
after 10 of 20, which that noise cannot tell apart. At the test's own 10 Mbps, in one run before that last change, the door fell to under 50 a second and stayed there.
Since it recovers in virtual time, want of CPU is the likely cause, at the door or in the crowd. [Later runs](a-door-after-a-stall.md#a-collapse-after-a-stall) point to the crowd.
