# What the tracker knows

The appointments decided here still stand. The census that rested on them has given way to [a panel](census.md).

**Problem.** A newcomer needs addresses that are alive, and the origin's time; the operator needs to know how the audience fares. The tracker
shares the origin's uplink and dies with it, so it can afford neither a message from everyone every few seconds nor a memory that matters.

**Options.** A tracker alone, with viewers who arrive over a minute and then keep their appointments, as in its test of the census. The first row
is 3545051 with `returnRate` at a million.

| Hellos a second, once all have come | 2,000 viewers | 20,000 | 200,000 |
| --- | --- | --- | --- |
| everyone returns every 10 to 20 s | 137 | 1,378 | 13,790 |
| **appointments, at 200 a second in all** | 137 | 199 | 200 |

Answers to the first would take over a quarter of a 60 Mbit/s uplink, before any socket's costs. A tracker that planned the mesh was not built: it never sees
a crash, and neighbours can name each other without it.

**What it costs.** Among 200,000 a viewer is heard from every 17 minutes. Between visits its clock may drift by 0.1 s, and it can be told
nothing. The census is a sample, in which a visit counts for as long as the viewer was away.

**A wrong guess** was that this sample trails the audience by seconds. It does at the 8,000 viewers of its test. But nobody counts until they
have come back, so at 3545051 the census of a crowd of 200,000 read 20,602 after two minutes, 55,708 after five and 112,611 after ten.
Newcomers are now counted by head until their first appointment, and the same crowd reads 200,402, 200,029 and 200,210.

**Left.** One who leaves before that appointment is counted until it passes. With real peers (`base-only` at 2,000, and `returnRate` at 10 to
stand for 40,000) the census went from 74 to 88% under the truth to within 16% of it in the first 100 s. Later, with halftime, it read up to 22% over.
Newcomers are shown in the states of those who have reported, so a queue that forms in a rush shows late.
