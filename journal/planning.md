# A plan from small samples

**`layermesh plan` simulates four samples of a few hundred viewers.** Each viewer is given the upload that it would have in the whole audience, less 2% for each tenfold of size. Servers and arrivals are worked out from real measurements.

## The problem

Nothing said beforehand what a broadcaster would get or save. The simulator could, but 200,000 viewers for 100 s take 11 minutes of 32 cores, and a plan has one minute of four.
At about 1.2 ms a viewer-second, that is 1,200 viewers for 90 s, with some slack. A sample so small flatters the mesh in three ways, and is noisy in a fourth.

## What makes a sample stand for the whole

The gains below are worked out, not measured one at a time.

| what differs | by | what the plan does |
| --- | --- | --- |
| The origin's 60 Mbps is 200 kbit/s for each of 300 viewers, and nothing for each of 200,000. | 7% of match day's upload, and a third of a tight mesh's | The sample's origin sends four copies of the ladder. What that is over its true share is taken from the viewers' uploads. |
| A large mesh is deeper. The cup final scores 0.843 at 10,000, and at 200,000 it scores 0.824 simulated and [0.812 for real](where-the-time-goes.md), both after a rush. | About 2% for each tenfold | That is taken from the uploads, and not from the answer. So a roomy audience, which has it to lose, is not marked down, and a tight one may cross the edge. |
| A few fast viewers more or less swing the mean upload. | About 3% at 300 viewers | The draws are scaled to the mean that they are drawn around. |
| A following ladder takes minutes to settle from its first rates. | Up to three times the run's length | It begins at 0.77 of the upload, and has 40 s and the delay to move. |

## Options

- **A formula.** Upload times 0.8 is right for a calm mesh with no CDN. It knows nothing of NATs, narrow downloads, the queue or what a CDN is asked for in vain, and would go stale with each change to the core.
- **One sample of 1,200.** It is nearer the whole, but has no spread from which to give a margin. Four runs also keep four cores busy, where one must stop them all at each step.
- **Sizing the sample by the clock.** It would hold the minute on any machine, but the same question would get different answers. The size goes by the bitrate instead.
- **Simulating arrivals.** The door's limits are CPU and sockets, which a sample does not have. They come from `make rush`.

## How it was checked

[The results](../docs/results.md#plans) have the comparison with whole audiences of 3,000, and with the one real run of 200,000. The 2% was taken from that run among others, so its agreement is no independent test.

Against the 10,000 of `rtc-following`, the plan's top rendition of 2,276 kbit/s comes to a worth of about 2,560, where the run had 2,701. That is within its margin, but low.
The plan for `fibre` was 17% high. A real ladder adds a middle rendition of 700 kbit/s for its 6% of narrow downloads, but only after 80 to 100 s, when three samples of four had ended without one.
Samples that began with the middle dropped it, since downloads report only after 25 s, and gave 3,260. Where the mesh can carry the whole ladder, the plan now asks the ladder's own rule whether it would keep a middle, and fixes the sample at that: 2,770 ± 230, against 2,733.

## What failed

- **One timetable for every audience.** With a tenth sharing, the plan left 24.5% with no picture, and the whole audience 14.3%. The saving was 761 ± 53 GB against 876. A mesh that queues lets viewers in slowly,
  and the sample was scored 48 s after all had come in 10 s. Such a mesh now has a ramp of 30 s and 88 s to settle, which gave 19.5%. That is still too gloomy, and was tuned on the case that showed it.
- **"Lower the base" as a mend.** A test plans again with each mend. With a base of the upload over 1.8, which was 220 kbit/s, 6% still had no picture. Allowing 200 kbit/s for messages left 4%.
  The plan no longer offers it. A CDN for the base, and more who share, both pass.

## What it does not know

- Every named audience is made up. A wrong guess at how many share matters far more than any margin.
- The simulator has no relays, so viewers who need one are counted by its bandwidth alone.
- A summary does not hold the viewers' upload, only what they gave. That is a lower bound, and the plan says so. Its `sharing` route counts who did upload, which in a small match is hardly anyone, so under 200 viewers it is ignored.
