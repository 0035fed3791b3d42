# Three seconds from the camera

**Decided.** One setting, `low_delay`, gives segments of 400 ms and a delay of 2.2 s. At such a delay the encoder looks ahead 0.17 s, plans for half of its usual load, and sends nothing until it has caught up.
[The results](../docs/results.md#a-low-delay) have the account.

**Problem.** The least steady setting took 4.2 s: a delay of 3 s, a segment of 0.5, a look-ahead of 0.6, and 0.1 in the feed.

## How to divide 3 s

The segment and the delay share about 2.7 s. These are `rtc-two-seconds` with 400 viewers for 100 s, on two seeds. Nobody was under 99% of the base.

| segment, ms | delay, ms | efficiency | why not |
| --- | --- | --- | --- |
| 500 | 2,200 | 0.798, 0.802 | It is 12.5 frames at 25 a second. |
| 400 | 2,300 | 0.803, 0.809 | |
| 200 | 2,500 | 0.801, 0.806 | The base needs a key frame in every segment. |

The mesh hardly cares, so the picture decided. With 400 and 2,300 and six frames of look-ahead, a picture was due after 3.06 s. A tenth of a second of delay costs the mesh about half a point, and two frames of
look-ahead cost the picture about four, so most of the rest came from the delay.

## The first segment set the timetable

That was by reckoning, and the first staged run took 3.84 s. The origin makes a segment due a delay after the first was ready, and then follows the encoder by only 1 ms a segment.
The first is the latest of all, since its frames have waited for three or more ffmpegs to start. What later segments gain is hidden, too: the origin holds back any that is over a segment early.

| | the timetable's lag, s | camera to due, s |
| --- | --- | --- |
| every segment is sent (three feeds) | 0.16, 0.27, 0.25 | 3.05, 3.40, 3.29 |
| the first group is thrown away (the first and last of those) | 0.01, 0.00 | 2.89, 3.04 |

A fixed two seconds was too few for five renditions on busy cores, so the run-up now lasts until segments take a steady time, or 10 s.

Two other ways were not built. A faster slew would change the rule by which numbers jump after a lost disk. Dating a segment by its first frame would turn every slow feed's delay into skips.

With spare cores, the staged run then took 2.85 s, and 2.90 at worst.

## Open

A stall of over a quarter of the delay moves the timetable, and it takes minutes to come back. On cores that were shared with other work, the staged runs took 3.3 to 3.6 s for that reason.
The encoder could drop a segment when the origin says that it is early. It cannot yet tell that from a playlist's burst, which must be kept.

## What each delay costs

These figures were simulated before release 0.5. [The results](../docs/results.md) have the current ones.

| `delay_ms` | `segment_ms` | efficiency | changes of quality a minute | 99% of the base's blocks arrive within | base buffered |
| --- | --- | --- | --- | --- | --- |
| 2000 | 500 | 0.733 | 1.9 | 1.10 s | under 1 s |
| 3000 | 500 | 0.828 | 0.9 | 1.29 s | 1.7 s |
| 4000 | 1000 | 0.835 | 1.1 | 1.69 s | 2.3 s |
| 8000 | 1000 | 0.838 | 1.1 | 3.32 s | 4.7 s |

The last column is the delay minus the column before it. It is roughly the longest stall or failover that viewers will not notice.

Each row is one simulated run of `rtc-cup-final`, with 5,000 viewers, a 40 Mbps origin, 5% churn and seed 5. The runs lasted 56 s, and the last 14 s were scored. At a delay of 8 s, the run lasted 75 s, and the last 20 s were scored.
