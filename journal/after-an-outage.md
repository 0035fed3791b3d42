# After an outage of the origin

**Decided.** The seeder reads its meter all the time, offers a returning child only what it missed, and keeps half of its upload from visitors for half a delay.
In a large audience, viewers who still have parents wait before they ask a tracker. Children dial again sooner. Lateness cuts the tide by a tenth at once, and slowly after that.

**Problem.** At 10,000 viewers, `rtc-outage` scored 0.773, and 0.44 in its worst ten seconds. At 700 it scored 0.806 and 0.671, so the cause grew with the audience. All figures here are simulated.

## What the upload allows

A mesh at a delay of 8 s holds about 2.5 s of unfinished work, and goes on with that when the origin stops. An outage of 3 s, with a second to reconnect, therefore idles it for only 1.3 to 2.1 s.
The scenario's three outages idle it for about 3.5 s of 125, so a mesh that scores 0.845 in calm can score 0.82. An earlier estimate of 0.80 had left the unfinished work out.
The rest of the dip after an outage is no loss: the mesh plays less than it sends until it has that time in hand again.

## The stampede

Every viewer asks a tracker once a segment is 3.2 s overdue. Ten thousand visits cost the origin 30 MB, just as it has four segments to send. To see that at 600 viewers, a visit's cost was multiplied by 16.

| fault | how it showed | mend |
| --- | --- | --- |
| The seeder read its meter only as it sent. All that the tracker had sent since the restart became a debt when the first child came. | No block left for 1.6 s, with up to 86 children waiting | It reads the meter in every round |
| A restarted origin took every segment on its disk for unspread | Segments that everyone had were offered 21 times | A child says which is the first that it lacks |
| Visitors could have all but three copies of the stream | Video was 17% of the upload for five seconds, and upper blocks got one copy each | Half is kept for seeding |
| Keeping half made the stampede last longer | At 10,000, newcomers waited 10.4 s at the 99th percentile | Calm viewers in a large audience wait 2.5 s more |

| visitors' part of their usual share, with the meter not yet mended | worst 10 s | first picture, 99th percentile |
| --- | --- | --- |
| all | 0.480 | 4.6 s |
| 0.4, for half a delay | 0.674 | 5.4 s |
| 0.15, for half a delay | 0.598 | 5.7 s |
| 0.15, for a delay | 0.592 | 9.8 s |
| *no stampede* | 0.706 | 2.5 s |

Too small a part does harm, since the origin's own children come in through the same queue. The first version took its sign of an outage from the first child to be offered a block,
and missed it whenever that was a newcomer.

**Cost.** In an audience of over about 4,000, a viewer whose parents all withhold manifests asks a tracker 2.5 s later. That leaves 2.3 s before the segment is due, in place of 4.8.

## The tide

After an outage, lateness cut the tide by a quarter or more. A cut applies only to young segments, so lateness went on rising for 4 s, and a second dip followed the first.
A floor of 0.9 raised the worst ten seconds by 0.115 by itself (the mean of eight runs against eight, at 300 viewers). A fixed floor would leave a mesh late for good if its supply were overrated,
so the cut goes on at 1% a second.

Shedding a backlog's top layers a second sooner gained 0.016 over the 27 s after an outage, since fewer were begun and never finished. In that design these were within the noise of 0.01:
exempting the origin's children, a smaller `missCost`, a higher `finishWeight`, half the gain on the yield, seeding upper layers by their deadlines, and fewer copies of a late base.

## Reconnecting

These are 22 of the explorer's trials in which an outage leaves little time.

| each on top of the last | trials that fail | mean of ln(1 + misses) |
| --- | --- | --- |
| as it was | 21 | 3.63 |
| a failed try is repeated at the next tick | 17 | 3.44 |
| **an unanswered try is given four round trips, not 0.8 s** | 17 | 3.15 |
| the origin's heartbeat every 250 ms | 17 | 3.23 |
| *for comparison:* TCP that retries at once, only the base, and no segment given up | 14 | 2.84 |

So order and quality are not what loses these. A WebRTC connection takes nine round trips, and the score owes a segment even if only half a second of its delay is left.

**Open.** At 10,000 viewers the two oldest segments after a 3 s outage were played with one or two layers. A single upper block that is lost is not sent again for 2 s, which is too late for them.
