# A ladder that follows the audience

**Decided:** each member of the origin reads the supply, the tide and the downloads from the census's panel, and advises the encoder of the rates with the best geometric mean picture.
It falls at once, rises in steps, and rests after a rise that failed. [docs/operators/ladder.md](../docs/operators/ladder.md) has the behaviour, and [the results](../docs/results.md#the-ladder) the final figures.

## The problem

The cup final's audience carried 2.9 Mbps and saw a picture worth 1,630 kbit/s. With 400 + 1,200 + 2,400, half of the viewers showed 1,200, and the rest fetched 1,600 that they did not show.
The base and one rendition waste far less, but the best size is just short of a cliff. These are fixed ladders, for 1,000 viewers with no halftime, by the first estimate of the encoder's worth:

| ladder | picture | worst tenth | switches a minute |
| --- | --- | --- | --- |
| 400 + 1,200 + 2,400, the old encoder | 1,661 | 1,040 | 0.13 |
| 400 + 2,400 | 2,655 | 1,119 | 0.02 |
| 400 + 2,550 | 2,781 | 1,020 | 0.04 |
| 400 + 2,700 | 2,733 | 643 | 0.86 |

A viewer who falls to the base loses as much as 200 viewers gain from 1% more. So the size must be right to within a few percent, and nobody knows it before the match.

## Where the figures come from

The origin's own children were not used: they are few, chosen for speed, and open to anyone. The panel is a random sample of bounded size, and every member has all of it, through lone trackers too.
Three 16-bit rates made a Tally 6,765 bytes a second, over its bound of 6,000. Three logarithmic bytes fit. Their steps of 2% show in the median, and are part of why it wavers.

The advice is a header, since a standby only ever gets refusals. Each member steers from the newest manifest, so there is nothing to replicate, and the ledger is not involved.

## How close to the edge

Through halftime, with 1,000 viewers. A cell is the picture, and switches a minute. The first row is on another seed.

| aim, and the use at which it falls | the cup final's upload | half of it |
| --- | --- | --- |
| 0.92, 0.98 | 2,699, 0.09 | 1,062, 0.06 |
| 0.94, 0.99 | 2,818, 0.13 | 1,157, 1.54 |
| 0.96, 1.00 | 2,788, 0.77 | 1,174, 1.63 |
| **0.93, 0.975**, with later mends, on two more seeds | | 1,181 and 1,198, 0.08 |

The edge is softer in a poor mesh. The supply also reads about 4% higher while the mesh has room than once it is full.

## What failed

- **Believing every viewer's estimate of its download.** A lightly used link seems to carry only a little more than it is given. With five viewers the top sank from 3,600 to 1,560, in ten changes, for a picture of 1,697.
  Now a viewer reports a limit only while that keeps it from the top, and tries a ladder that has grown a little before it leaves it. The same run gave 2,658, with no change.
- **That hides a limit until it is passed**, so rises are probes. A failed one was followed by a fall to what the overfull links reported, which was a fifth too low. It now goes back to the last good rates, and rests.
- **Ending every rest when the supply changed.** Behind narrow downloads the measured supply moves against the load by over 30%, so the ladder hunted: 14 changes in six minutes, against 3 to 5. A rest for the downloads' sake is now a ceiling that no supply lifts.
- **The median of the newest nine voices.** With a fifth of 40 viewers lying, the top dropped by a quarter twice in a minute, as it would whenever four of the nine were liars. It is now of at least 60. That costs a small audience about three seconds in a fall.
- **Comparing the tide with the mean load.** Liars who claimed narrow downloads, and fetched the top, made the load look low. The tide is a rate for one viewer, so it now bounds the total, and the supply bounds the mean.
- **Listening to newcomers.** Ten seconds into a broadcast the supply read half of the truth, and the top fell to 980. Up to two fifths of wide downloads also reported a limit in their first 20 s, which once cut the top to 1,010 for two minutes.
  A voice now counts after 12 s, and its download after 25 s.
- **Extrapolating a fall of 2.5% in 4 s.** Two steps of the median then took 18% off the top. It now takes 6% in 8 s. With that and the lapse of unheeded advice, `ladder/liars` went from 3.7 changes of picture a minute to 1.9.
- **The score's bound**, which gave each segment one segment's upload. A group's large segment uses what its small one leaves, so efficiency read up to 1.09.

Most of these were mended in one run of tuning, so each figure is with the mends before it, and not by itself.

## Other audiences

Each built-in scenario with this ladder, and with the old one, for 500 viewers. These are from before the last two changes to the controller.

| scenario | picture | the old ladder's | switches a minute | the old ladder's |
| --- | --- | --- | --- | --- |
| `rtc-match-day` | 2,448 | 1,436 | 0.19 | 0.21 |
| `rtc-lopsided` | 2,437 | 1,716 | 0.11 | 0.70 |
| `rtc-hybrid` | 3,892 | 2,293 | 0.08 | 0.10 |
| `rtc-safety-net` | 2,095 | 1,354 | 0.49 | 1.06 |
| `rtc-failover` | 2,604 | 1,548 | 0.11 | 0.35 |
| `rtc-two-seconds` | 2,648 | 1,517 | 1.02 | 3.64 |
| `boasters` | 3,135 | 1,922 | 0.06 | 0.51 |
| `rtc-narrow` | 660 | 460 | 0.23 | 2.61 |

Only `rtc-narrow` lost any base: 22 viewers were short of it, against 4. On three more seeds, with 300 viewers, it was 1, 0 and 2, against 5, 1 and 1, and 8, 2 and 5 with five fixed layers. The first run was not explained.

## Phones on mobile data

The page keeps to 1,600 kbit/s there. By the geometric mean alone, up to a third of the audience was left with the base, and the upload that they saved made the top larger.
Letting phones take the top cost them up to 1.8 GB an hour. So each viewer who is left out, beyond 14% of the audience, now counts against a ladder. It is a loss by the mean, made on purpose.

This is `rtc-following` with 400 viewers, an origin of 12 Mbps and no halftime, with `most_kbps = 1600` on some of the mobile class. Each is one simulated run. With no phones, nothing changed.

| phones | the ladder by the mean alone | now | `picture_kbps` | its worst tenth |
| --- | --- | --- | --- | --- |
| 20% | 400 + 3,070 | 400 + 500 + 2,500 | 2,319, now 2,126 | 386, now 550 |
| 30% | 400 + 3,600 | 400 + 1,000 + 2,000 | 2,065, now 1,969 | 386, now 1,169 |

- **One viewer of five is no share.** Counting it cost `ladder/handful` 6% of its picture, so one viewer may always be left out.
- **A middle that the mesh could not carry** looked better than leaving viewers out, and on real processes was withdrawn 2 s after it came. A middle must now fit whole.
  So where the supply is about 2 Mbps, the top comes down to fit the narrow fifth: from 1,550 to 920 in one real run. The `ladder` cause lost 1% of its picture, 0.449 to 0.444, and its baseline was saved.
- **A cap was a trap.** Once the ladder had come down to fit it, no step of 15% was a gain, so with 12% of phones or more it stayed at 1,480 in all whatever the supply.
  It now heads for the best ladder that the supply allows, through steps that are worse, and turns back if the tide has not followed in 45 s.

## On real processes

The real origin with 8 Mbps, the real encoder, and 16 `watch` processes behind links that the kernel shaped, in two runs. Four had uplinks of 8 to 11 Mbps, and the rest 1.1 to 2.
The top settled at 2,890. The four were killed, and 11 and 13 s later it began to fall, to about 1,060. It was at 1,460 within 51 s of the kill. They came back, and it was at 2,880 and 2,950 after 103 and 111 s.
Nobody skipped a segment. In the first run, seven of the eleven who had the top had the base for about ten seconds.

## What came next

[A second entry](a-ladder-that-holds-still.md) changes how it falls, when it rises, and when it has a middle. It says what is left.

The first figures at 2,500 viewers were of 7ab7b9f6, in the history. It also has a cap for phones that was not kept.

## The rules in full

These are the rules of release 0.5. [The manual](../docs/operators/ladder.md) has what an operator needs of them.

| when | the ladder |
| --- | --- |
| the viewers' uploads can no longer carry it | comes down within about six seconds, or a dozen in a small audience with standalone trackers. If the supply is still falling, it allows for that. |
| they can carry more | rises by at most 15% at a time, with at least ten seconds between steps, until it uses 93% of the supply. The last step waits until that has been steady for 40 s. |
| a fifth of the viewers could take more than the base, but not the top | gains a middle rendition of 500 to 1,400 kbit/s, or comes down to fit them, whichever gives the better picture |
| there is room for 3,850 kbit/s in all, and about 6% could not take the top | gains a middle rendition of at least 700, and keeps a top of at least 2,500 |
| it has come down to fit narrow downloads, and the supply is back | rises past them, so they may have only the base for a step or two, until there is room for a middle rendition |
| a rise turns out to be too much | goes back, and waits two minutes before it tries again. The wait doubles each time, up to 16 minutes. |
| the mesh cannot carry even 1.3 Mbps | keeps a top of about 870 kbit/s, which only some viewers get |
| the CDN may send every viewer the top (`cdn_fill = "all"`) | rises to the limit, or as far as `cdn_mbps` pays for |
| nobody is watching | rises to the limit, for the archive's sake |
| the origin has just started, the feed has just come back, or no viewer is reporting | holds |

It is never more than two thirds of a member's upload. Relays count through the upload that they add to the mesh. Televisions, and viewers who have no neighbours, have no say in the supply.

The aim is the best **geometric mean** picture, by which doubling one viewer's bitrate makes up for halving another's. So where upload is scarce, a few narrow downloads are left with the base,
though a fixed ladder of three would give them more. A viewer's own cap counts as a narrow download, and so does the default on mobile data.
From about a seventh of the audience up, each viewer who is left with the base counts several times over.
Fix the rates if those viewers matter more to you than the rest.

### How it knows

Each viewer on the census's panel reports the supply and the tide, and its own download if that has kept it from the top. This is three bytes in a message
that it sends anyway, so the cost does not grow with the audience. In an audience of up to 150, viewers also report a fall in the supply at once. Every member of a group has the whole census, and advises from the rates of the newest segment.
So a change of leader or of encoder needs no hand-over, and nothing is kept on disk.

Viewers can lie, and a machine can make viewers up. These bounds hold:

- Whatever is said, the base does not change, the top is at least 400 kbit/s, the total is within the limit, and it rises no faster than above.
- The supply and the tide are medians. Liars who have under a third of the say cannot move them more than 1% beyond what some honest viewer reports, however they time their reports.
- One public address has the say of one viewer, or of a twentieth of all the addresses if that is more. A viewer has none for its first 12 s.
- False reports of narrow downloads count as true ones would. A tenth of the say can lower the top by at most 22%. They can raise it by a ninth, and it comes back if the tide does not cover that.

Lies that viewers tell each other lower the tide itself, as the security page describes, and the ladder then follows it down.
