# A layer that few viewers take

**Decided.** Fast viewers keep up to three times as many standing requests with each parent. A block is asked of a parent that lacks the layers above it, where there is a choice.
A parent chooses what to send for each slice, not for each block. The pacer keeps 15 ms waiting in an uplink, not 25. All figures are simulated.

**Problem.** `rtc-three-seconds` scored 0.790 at 10,000 viewers, with 3.2 switches a minute. Two seeds at 3,000 scored 0.779 and 0.817.

A trace of every play showed that nearly all misses were of the fifth layer. The tide stands just above the fourth, so only about a sixth of the audience takes the fifth, and it spreads through a much sparser mesh.
Its median block came at 1.9 s, against 1.5 s for the fourth's, while 17% of the upload was idle. Often one block failed to reach nearly all who wanted it.
Those viewers then lowered the tide, or gave up the layer for 40 s, which made its mesh sparser still.

## What each change gains

Fifteen changes were tried in 16 runs, each change in half of them (a Hadamard design). There were 900 viewers and a 9 Mbps origin, and the tide was fixed at 0.97 of the supply, so that the ages show the spread alone.
The mean run had the fifth layer's median at 1,350 ms, and 2.3 switches a minute. Differences under about 80 ms are noise.

| change | median of the fifth layer, ms | switches a minute | kept |
| --- | --- | --- | --- |
| 15 ms in the uplink | -144 | -1.4 | yes |
| No pause of the upper layers for a late base, which [time in hand](time-in-hand.md) already covers | -121 | +0.3 | yes |
| Adverts at once from fast parents to fast children | -119 | -0.1 | no: ten more frames a viewer-second, and no gain beside the next |
| More standing requests for fast viewers | -111 | +0.4 | yes, see below |
| Standing requests for blocks up to 1.5 s old | -89 | +0.5 | yes, see below |
| Lower layers from parents that lack the upper ones | +9 | -0.4 | yes: it had the best efficiency, +0.006 |
| More open requests for fast viewers | +19 | +0.7 | no |
| A round at most every 25 ms | +41 | +0.6 | no |
| Five other weights of priority, and less patience | -44 to +64 | -0.1 to +0.7 | no |

More standing requests at first cost 0.008 of efficiency. A request of high priority counts two or three times towards a child's fair share, so fast children probably passed for greedy ones.
A standing request now counts once, and its priority is capped instead. With the tide free, 1,800 viewers and a 12 Mbps origin, more standing requests at a lower price
moved the fifth layer's median from 1.69 to 1.22 s, and the worst 10 s from 0.746 to 0.767.

With all of it, and other changes to the tide, 5,000 viewers and a 32 Mbps origin scored 0.813, 0.809 in the worst 10 s, and 0.5 switches a minute. That is one run of 80 s.

A deeper mesh, of 2,400 viewers under a 10 Mbps origin, still had a late fifth layer. Standing requests were made only for blocks under a second old, so they stopped short of its edge.
Without that limit, two seeds went from 4.6 and 2.1 switches a minute to 2.4 and 0.8, with efficiency at 0.80 either way. One run at a delay of 4 s went from 0.818 to 0.829.

At 2 s the same code scored 0.795, but with 2.6 to 5.1 switches a minute. Allowing a fifth of the delay for hops, not three tenths, gave 1.3 to 1.4 for at most 0.005 of efficiency.

The origin keeps 25 ms, as does any uplink with a stated limit. With the shorter queue, an audience that it fed alone missed the base after an outage in 19 runs of 24, against 11.

## At a delay of 8 s

A second such design used 400 viewers of `rtc-cup-final`, with noise of about 0.004. The shorter queue gained 0.007 of efficiency, and choosing for each slice 0.005.
Longer blocks, more patience, fewer adverts and fewer parents each saved frames, and none gained efficiency. The run with no change scored best.

## What failed

- *More open requests for everyone* lost 0.06 in a mesh that was working off a backlog. The extra requests waited at busy parents, and were then refused.
- *Giving a block's first copies to the origin's fastest children*, by the cube of their merit, scored 0.719 against 0.791. A few children then carry every block's first hop.
- *Letting the tide tolerate later blocks* gained 0.001.
- *Deleting the scheduler's exchange of two asks, and the least depth of a link.* Together they cost 0.010 at 3 s in one run, and nothing at 8 s. Greedy also fell from 0.99 of the optimum to 0.97. Both stay.
- *A round at most every 30 ms at a long delay* saved the simulator little, and moved rounds from arriving frames to timers, which cost a real viewer more.
  A round is about a third of the simulator's time, spread over many loops, and no one function has over 3% of it.
