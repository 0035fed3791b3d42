# A sudden crowd

**Decided.** A newcomer that brings little gives way to lateness, by its lot, at any cover under 1.33. One that brings about half goes by where a falling cover will settle. The door was left alone.

## The problem

With [cheap visits](one-greeter.md), a crowd is in the mesh before the cover shows it. In `crowd/cover-1.1`, 8 viewers a run were put out just before 9987f78a, 26 at it, and 29 at 5610c812 (seeds 1 to 12).
That commit has simulated viewers visit by data channel, as real ones already did.

Those put out were mostly the crowd itself. On seed 2, all but one of 38 were queued within 12 s of coming. They took places after 3.5 s, on a cover of 1.8 that was falling to 1.1.
Lateness then rose to 0.78, but it could raise the cover that a place needs only to 1.12. So they had a picture at 8 s, and lost it 2 s later.
In the first 100 s of `rtc-crowd` on seed 9103, 242 of 281 moves to the queue after a picture came within 24 s of a viewer's coming or return. Those phones lack too little to have gone by the forecast of the cover.

## Options

All in `crowd/cover-1.1`, on 12 or 24 seeds. Before cheap visits, 4.3 were put out, at an efficiency of 0.659.

| a newcomer that brings little has no place | put out | efficiency |
| --- | --- | --- |
| by the cover alone | 29 | 0.674 |
| beyond a lateness of 0.6 | 0.8 | 0.594 |
| beyond 0.6 to 0.9, by lot | 18 | 0.637 |
| beyond 0.45 to 0.85 by lot, and it joins the queue sooner | 0.0 | 0.641 |
| beyond 0.5 to 0.9, likewise | 0.4 | 0.657 |
| beyond 0.45 to 1.05, likewise | 6.2 | 0.666 |
| beyond 0.45 to 0.85, likewise, and only at a cover under 1.25 | 14 | 0.667 |
| **the same, under 1.33** | 0.6 | 0.650 |

One threshold for all turns away those who would have fitted. A lot alone does little, since those who give way go on asking on standby.
But for the last two, the rows applied the rule up to a forecast cover of 1.53. That held back crowds that fit: with 0.5 to 0.9, a first picture in `crowd/cover-1.45` took 9.4 s in place of 5.5.

The forecast for those who lack over 0.3 took a quarter-size `rtc-crowd` from 3.5 put out to 0.7 by itself (six seeds).
With both changes, the whole `rtc-crowd` put out 1, 0 and 0 on seeds 9101 to 9103, against 75, 2 and 188 at 3594f190.

## Results and costs

Against the baseline from before cheap visits, `crowd/cover-1.1` loses 0.09% of the base where it lost 3.5%, and 4 runs of 24 fail where all did. Its mean wait for a picture rose from 17.2 to 19.3 s, which is within chance.
In `rush/unmeasured-few`, these rules took failed runs from 5 of 24 to none. They also took the mean wait from 6.8 to 9.3 s, and efficiency from 0.763 to 0.736.

Two losses are there with and without these rules, and were not traced. In `crowd/cover-1.6`, efficiency fell from 0.721 to 0.711, and its baseline was saved so. In `rush/liars`, the base missed rose from 0.04% to 0.2%.
