# The explorer's failures

**Problem.** A tenth of the fault explorer's trials failed ([K15](bugs/K15.md)), against a target of 3%. All figures are simulated, and the explorer's check was not changed.

**Decided.** Viewers [blame nobody for an outage](bugs/outage-blame.md), and a full download [sheds idle children](bugs/idle-children.md).
**The target is not met, and the count did not fall.**

## The count

These are the 1,000 trials from 90,000,001. After is b0061d28 with vacancies, which [have since been undone](bugs/mesh-crowded-member.md). It also has the new admission, and a player that no longer waits for a late base.

| gravest failure | 58b8676b | after |
| --- | --- | --- |
| a violation | 0 | 0 |
| the base, near an outage of the origin | 55 | 58 |
| at a cover under 1.4 | 25 | 23 |
| on an uplink of under 50 kbit/s | 13 | 14 |
| near the loss of a member | 6 | 7 |
| on a download under twice the base | 4 | 6 |
| at a delay under 4 s, in calm | 0 | 4 |
| near anything else | 6 | 9 |
| only low quality after healing | 11 | 10 |
| **all** | **120** | **131** |
| of those, still missing the base after healing | 8 | 6 |

Fourteen were mended, and 25 newly fail. That is not clearly beyond chance, and the new ones were not traced to a commit. The stricter player is the first guess, since it was expected to cost skips at short delays.
Three of the trials were used to choose how children are shed, so they are not fresh for that.

Fifteen fail at a delay of 8 s or more and a cover over 1.4, where the target is none. In six an uplink falls under 50 kbit/s. On WebRTC, the base's acknowledgements alone may be more than such a link can send, but that has not been proved, so it is not excused.
Three have only low quality, two are near an outage, and four are of other kinds.

Outside this set, seed 61000284 **has its violation again**: a segment is neither played nor skipped. It had none at 82072b08, which may have been luck. It was not traced.
Of the draws that fail on most seeds, 1175, 1000100 and 5100325 have a least cover of 0.5 to 1.0, and watchers skip while others are queued. In 292 and 5100325, uplinks fall to a trickle just after an outage. All four still fail, and were only sorted, not traced.

## What fails

At 22d2fade, 43 of 400 trials from 80,000,001 failed, and none had a violation. Each was replayed, and these were traced.

| trials | near | what the traces showed |
| --- | --- | --- |
| 18 | an outage of the origin | All but one had a delay of 5 s or less. The segments that are excused use up the one miss that is forgiven, so every viewer must have the first that a flow could deliver. That often has 0.4 to 1.3 s left, of which the first children took 0.1 to 0.7 s to return. Where more was left, the viewers who missed mostly had narrow downloads. |
| 7 | a cover under 1.4 | Viewers were queued. These were left to admission. |
| 5 | an uplink of under 50 kbit/s | It falls to 10 or 20 kbit/s, and takes 3 or 4 s to be found choked. In two of four that were traced, the viewer had just lost its member too. |
| 5 | low quality after healing | Nothing fails to recover: quality is as low before any fault. Downloads of 2 to 3.5 times the base stay with it, or those who have wide ones can reach only those who do not. |
| 4 | the loss of a member | It came back, and stood idle. In two, it never came back, and the score's cover still counts its upload. |
| 4 | anything else | Thin streams on uplinks of 60 to 280 kbit/s, where headers, acknowledgements and handshakes take 40% or more, and strict NATs. |

Seed 61000284 still never recovers. Its origin has 0.6 Mbit/s, 175 viewers with 85 kbit/s spend nearly all of that on handshakes and upkeep, and the fast viewers who would save them wait at the door to the end.

## The backlog

Twelve changes were each turned on at random, in 650 runs of 65 short trials that had missed bases after an outage. Commit db45233c has the switches. Of those runs, 62% failed.

| change | ln(3 + misses), ±0.023 | runs that fail, ±2% | kept |
| --- | --- | --- | --- |
| Needs are told four times as often | −0.066 | −1% | Yes |
| Parents are not taken for decoys | −0.048 | −3% | Yes |
| A narrow download counts on 0.8 of itself | −0.036 | −5% | In a backlog only. Used always, it made narrow newcomers' first pictures up to 0.5 s later |
| No standing request at the origin | −0.034 | −1% | No |
| The origin counts a needed backlog as unspread | −0.034 | +1% | No |
| No parent's trial ends just after an outage | −0.030 | −1% | No |
| An advert for each block | −0.029 | −3% | No |
| The origin goes on with a base until 350 ms before it is due | −0.028 | −2% | No |
| The origin offers only the base while one is urgent | −0.015 | −1% | No: it cost 0.007 of efficiency |
| It offers a returning child the backlog before hearing its needs | −0.013 | 0 | No |
| More open requests | +0.021 | +2% | No |
| A dial of the origin is given up sooner | +0.031 | −1% | No |

The first eight and the tenth together took failures from 132 to 123 of 195 fresh runs of those trials, and the two mends for narrow viewers took them to 121. Asking a narrow download for only the two oldest bases changed nothing.
So, as [before](a-base-with-little-time.md), no order of blocks closes this kind. Most of the time goes on returning to the origin, and on an advert and a request at each hop.

`scripts/compare --only group,restart,narrow-download --times 0.5` marked no cell. The lost base fell from 0.86% to 0.75%, and efficiency stayed at 0.870. That was with 0.8 used always.
