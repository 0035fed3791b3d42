# Viewers of a relay or a CDN keep video in hand, and the relay counts on it

**Decided.** Every newcomer gets enough base to outlast 2.5 s of silence before its first picture. A viewer whose source has failed lately asks for the base sooner.
A relay lets its settled viewers ride out a dip on what they hold, and lifts its limit as soon as the link recovers. This amends [relay-over-https](relay-over-https.md) and [cdn-parent](cdn-parent.md).

Unless it says otherwise, each figure is from the relay's tests of whole viewers in virtual time.

## The start

A download of over three bases started on its first base. It skipped two or three segments if 2.5 s of silence followed (relay-103).
These are single simulated runs of `rtc-hybrid`, cut to 60 s, with 400 viewers and a 20 Mbps origin.

| before the first picture | join p50 | join p99 | |
| --- | --- | --- | --- |
| one base | 0.49 s | 0.73 s | |
| four bases | 0.53 s | 1.40 s | too near the target of 1.5 s |
| those that fall due within 2.5 s and the time for one more | 0.51 s | 1.03 s | chosen |

In `rtc-safety-net`, cut likewise, with 600 viewers, the median went from 0.35 to 0.43 s, and the CDN's share from 0.0167 to 0.0188. Efficiency stayed at 0.796.
At a relay the stock is a segment longer, since all of its viewers catch up at once. The page's own start, before there is a peer, still plays its first base at once.

A download of 1.05 bases still skips one segment after that silence, in 5 of 200 trials. It never completes its stock, and starts after waiting 2 s longer.
Starting it on the planned segment regardless was worse: 14 of 200.

On real sockets, with three relays of one place each, the third viewer waited 6 s in 2 runs of 40. That fits a viewer holding two places, which it did for 5 s after a move.
It now tells the relay that it has left, and takes upper layers only from the relay that gives it the base. In 290 runs nobody waited, and one viewer skipped its second segment.
That one was not traced. The stock has since been made to wait for a missing manifest too.

## A dip in the link

Ten viewers are on a link that falls to three bases (relay-102). The earlier entry said that a dip could not be spared, since it begins as a lasting fall does.
But most of the harm came afterwards: the limit rose by one place a second.

| the dip | segments skipped in all, before | now |
| --- | --- | --- |
| 3 s | 18 | 0 |
| 4 s | 18 to 24 | 0 |
| 5 s | 24 to 25 | 0, or on half of the seeds a viewer skips one |
| 7 s | 33 to 48 | 13 to 14 |
| 11 s | 63 to 70 | about 45 |

Two rules did that, and they were not measured apart. A link that carries under three quarters of its settled viewers is not cut until they have lost a third of the delay.
And one review that drains three times as fast as at the cut raises the limit to that rate.

Waiting for 0.45 of the delay made the first viewer skip in a lasting fall, on all of 14 seeds. Nothing can spare a dip of 11 s: ten viewers need 110 bases, the link gives 33, and they hold about 60.

## Slow downloads

Four downloads of 0.7 bases look just like a link of 2.8 ([K42](bugs/K42.md)), so the relay must still try a cut. But a cut is for the sake of those who were playing.
If no settled viewer is behind, it now binds only those who were there, and newcomers are admitted. It binds everyone once a viewer who was behind keeps up under it.

| rule | what failed |
| --- | --- |
| Any kept viewer who keeps up confirms the cut | A quick viewer beside the slow ones confirmed it. |
| The same rate at two cuts confirms it | The slow ones had all been let back in between. |
| Any number of viewers may be on trial | In a rush on a small link, 30 at once and then 3 a second, the first viewers skipped, where they had not before. |

So the trial is for at most six. With two or four slow downloads, of 0.3 to 0.9 bases, a newcomer would have been queued at some time in 28 of 48 cases, and now in none. With twelve, it still would be, for up to 19 s.

Those rushes showed an older fault. The queue's manifests take more of a small link as it grows, so less video drained, and the relay blamed its first viewers and put them out.
It now blames only viewers whom the cut made no faster. They still skipped (relay-104), because the limit did not fall until they were a second behind again.
A cut forgets what they have lost, and a trace showed them losing more for 11 s while manifests and refusals grew from 1.3 bases to 3.1. Now the limit follows what drains, each second, while most of those who were kept have yet to catch up.

| 160 arrivals in 16 s at a link of 12 bases, simulated | seeds on which one of the first seven skipped |
| --- | --- |
| Waiting for a second cut | 39 of 40 |
| Lowering the limit for a minute after a cut, whenever most viewers have any lag | 6 of 40 |
| Lowering it only for viewers who have not caught up since the cut (kept) | 3 of 40 |

In a rush of 30 at a relay that already had ten viewers, the segments played in ten runs came to 13,644, both before and after.

## After an outage

`TestAfterAnOutageAFullRelaysViewersLoseOnlyWhatWasNearlyDue` passed by the luck of its seeds ([relay-101](bugs/relay-101.md)). Traces showed three causes.

| cause | mend |
| --- | --- |
| The newest manifest came first, so its base took the link for a second, ahead of those that were nearly due. | A young base waits for the manifests before it. |
| One quick answer made the viewer go back for a base that it had rightly passed over. That made the next two late. | The rate that it expects of a relay rises by a tenth at most for each base. |
| It gave up on an answer that was about to arrive, since its patience went by its own download. | Patience runs from when the answer is expected. |

The test failed on 2 of 7 sets of seeds before, and on none of 40 after.

## A cache that fails now and then

With 3% of a CDN's answers spoiled, viewers skipped on 6 of 12 simulated seeds (cdn-1). One request that timed out lengthened the patience for all others to over 2 s, which is all the time that a base had.

| change, with those above it | seeds with a scored skip |
| --- | --- |
| A timeout lengthens patience only if the source answered nothing meanwhile. After a failure, bases are asked for at half of the delay | 2 of 12 |
| The stock, and a request that a later one has overtaken is soon given up | 0 of 24 |

## The cap, on real processes

Ten viewers with no UDP could take 9 Mbps from nginx, and `cdn_mbps` was 5.5. Each had the same allowance, so they took the upper layer nearly together, and lost it together.
The cost swung between 3 and 9 Mbps, and came to 4.26 over 90 s. A viewer now rounds its allowance up or down to a whole layer, by its lot. That came to 5.43, and six of the ten never changed quality. Each is one run.

A wrong guess: a viewer whom the cap shuts out cannot read the news, and so would never learn that it had eased. It learns that from a tracker.

## Two faults of HLS players

*Superseded by [hls-players](hls-players.md), which has the causes.* Both made `make test-relay` fail in some runs.

Chromium's own player stopped at its start, with `DEMUXER_ERROR_COULD_NOT_PARSE`, in 2 of 7 runs of one test. The first guess was that the relay had no playlist yet, but it failed again after waiting for one.
Loading the address afresh every 770 ms showed the fault at the 14th try. The relay had answered every request, with no redirection. The player had changed variant after one segment, passed over the next, and taken the newest.
It did the same in starts that worked, so the cause is not known.

In one run of two, hls.js stayed on the second variant for 100 s after one of two relays was killed. The log of nginx shows that the relay died in the middle of a segment of the third.
