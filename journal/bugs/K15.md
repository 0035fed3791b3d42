# K15, K16, K19: Random trials that still miss the base

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Open.** Each is replayed by `layermesh explore --seed N`. The latest count is [131 of 1,000](../the-explorers-failures.md).

| | seeds | what happens | test, expected to fail |
| --- | --- | --- | --- |
| K15 | 4006783 | A base of 173 kbit/s in segments of 250 ms, at a cover of 1.66: 130 of 142 are under 99%. Each block is a packet or two, so headers and adverts take up to half of what is sent, and the video that can be sent covers the base only 1.1 to 1.3 times. | `TestSimulatedThinStreamInShortSegmentsHoldsAtACoverOf166` |
| K16 | 5101535, 4000955 | Half of the viewers, with most of the upload, are behind strict NATs. What can reach them covers their base at most 1.3 times, so they cannot be owed it. But the slow viewers whom anyone can reach lose it too. Tried: a viewer whose own links are short, and who skips, joins the queue for a time that doubles. The slow viewers then did worse, since those who were queued passed on less. | `TestSimulatedFastViewersBehindStrictNATsCostTheRestNoBase` |
| K19 | 4000728, 16520 | Everyone arrives at once, among liars, and a few miss some segments. It has [its own entry](K19.md). | `TestSimulatedOpeningRushGetsTheBase` |

At ec75f00, 205 of 2,000 fresh seeds fail (from 6,500,001), and 180 of those miss the base with upload to spare. At 283d2bc it was 56 of 400, and 52. Only those 52 have been sorted, by taking away one thing at a time:
about three in five needed an outage of the origin ([base-10](base-10.md)), and most of the rest a thin base with a narrow download ([base-2](base-2.md)) or slow uplinks ([base-8](base-8.md)).

## What was spent beside the base

Of 1,200 trials from 6,700,001, 102 failed at 3f2d27f, and 94 missed the base with upload to spare. About two in three of those followed an outage of the origin. The rest were slow or narrow audiences at a cover under 2.5,
mostly in their first half minute; uplinks cut to under 20 kbit/s; and strict NATs. They are not luck: 80 of the 94 fail under another seed.

Traced, those meshes were not short of haste but of room. Up to a quarter of what was sent to narrow downloads was sent again, and up to a sixth of a slow audience's upload went on handshakes.

| cause | mend | test |
| --- | --- | --- |
| Viewers with nothing new, or a late base, went on inviting children. | They do not, unless the mesh is tight. | `TestAViewerThatIsShortOfTheBaseInvitesNobody` |
| A parent was swapped for one with 15% more share, some ten times a minute. | It takes 44%, unless the mesh is tight. | `TestAParentIsNotSwappedForOneThatIsMuchAlike` |
| A narrow download was asked for 300 ms at once, and a router holds 200. | It is asked for 130. | `TestANarrowLinkIsAskedForNoMoreAtOnceThanARoutersBufferHolds` |
| Its estimate grew through an outage, to thirty times the truth, and the backlog flooded it. | It grows only while pieces come. | `TestALinkIsNotThoughtToHaveGrownWhileTheStreamWasAway` |
| Every block of a backlog was endangered, and so was asked for twice. | Only the last few of a base are. | `TestABacklogIsNotAskedForTwiceOver` |
| Upper layers were fetched while a late base was not yet on offer. | None is, from 0.55 of the delay, except by the origin's children ([test-7](test-7.md#seeds-27-to-65)). | `TestNoOtherLayerIsAskedForWhileABaseIsLate` |
| A dead origin was noticed after up to 1.8 s. | It is after about 1 s. | `TestAnOriginThatMissesAHeartbeatIsDialledWithoutWaitingForAReview` |

No one of these stands out from chance in a few hundred trials. They were chosen from 49 candidates, each turned on at random in one of two sets of runs of the 94, some 3,300 in all.
In a tight mesh the first two let in more than there was room for, and at a cover of 1.15 over half then skipped. So they do not apply there.

On 750 fresh trials from 7,300,001, at 9e8ac9d without and with these, 14 were mended and 5 newly fail. They are sorted by when the misses fell, and by the worst viewer's links:

| trials that fail | before | after |
| --- | --- | --- |
| just after an outage of the origin ([base-10](base-10.md)) | 41 | 37 |
| otherwise, at a cover under 2 | 14 | 9 |
| a narrow download ([base-2](base-2.md)) | 5 | 4 |
| an uplink cut to under 32 kbit/s ([base-7](base-7.md)) | 3 | 2 |
| other misses of the base | 4 | 4 |
| only low quality after healing ([base-11](base-11.md)) | 2 | 4 |
| **all** | **69** | **60** |

So most are left. After an outage the first child is back in a second or so, since WebRTC takes nine round trips, and a backlog then spreads no faster than a live segment does. Some of those trials may be
impossible, but no bound has been proved, and the explorer excuses none. K16 was traced once: the origin went on feeding the half who kept up, since it favours those who lag only when they are most. [That has since been tried](#k16-and-the-origins-offers).
Seed 6400108 fails under 17 of 60 other seeds before, and 22 after, which is within chance.

[The backlog has since been put in order](base-10.md#the-backlog-hop-by-hop), which helps only where there is upload to spare. That search also found seed 7500003, which fails with or without it, and never recovers.
Its eleven viewers have thin links and an origin that could send the base 48 times, yet they read a cover of 1.3, and most are queued. That is [base-85](base-85.md).
`TestSimulatedFewViewersOnThinLinksRecoverBesideAnAmpleOrigin` is expected to fail.

**Cost.** Quality after healing is under the explorer's 0.5 in 9 of those trials, where it was in 5. The new ones are at 0.46 to 0.49. At 500 viewers, `base-only` went from 0.731 to 0.723, `rtc-tight` from 0.650 to 0.646, `rtc-cup-final` from 0.833 to 0.832, and `hostile` from 0.885 to 0.888 (simulated, seed 11).

| also tried | result |
| --- | --- |
| for a backlog: more open requests, quicker rounds, telling the origin every need, passing over a base that the download cannot finish | worse |
| more adverts; more priority for the base, for its age or for its rarity; longer patience | no gain |
| leaving more of a backlog; no going back by newcomers under a cover of 1.8 | a few fewer fail, but as much is missed |
| a bound on the bytes that a narrow download has open; one advert for a round of the origin's offers; no other layer from the origin in a backlog | together about 4% fewer fail. Not kept, since liars could hold such a window, and that was not measured |

## K16, and the origin's offers

No change to whom the origin offers the base has mended it. These are the bases missed by those whom anyone can reach, over six seeds of each trial (simulated, at 8aeb2c4).

| tried | 5101535 | 4000955 |
| --- | --- | --- |
| nothing | 33% | 84% |
| Favouring those who lag once they are a quarter, or as soon as there is one | 33%, 33% | 86%, 85% |
| Never favouring them | 30% | 85% |
| An eighth of the offers for children who cannot send a whole base: always, or while a quarter lag | 33%, 33% | 80%, 79% |
| An eighth for the others, while a quarter lag | 32% | 90% |
| Owing the base to the first children with two thirds of the upload, however small the origin: to any, or only to fast ones | 21%, 22% | 75%, 73% |
| *For comparison:* an origin twice as large | 3% | 44% |
| *For comparison:* no strict NATs | 0 | 6% |

So the cause that was traced is not the one that matters: in the first trial, favouring those who lag sooner changed no count at all. The best of these still left 216 of 222 under 99%,
and would give most of a small origin to any liars who came first. None was kept. The fast viewers, who alone could feed the rest, miss 83% or more of their own base under each.

## An origin that crashes twice

Four of the 2,000 had a violation, each a segment that was announced 1.0 to 1.3 s late by an origin that crashed again within a second of a start, or before it. Likewise 6200032, by 1.6 s.
That origin listened for 0.8 s after each start, in case its disk was an image and another encoder had had a turn since. The score adds the waits.

**Mended.** After an outage of under about 4 s [there has been no time for such a turn](../one-rule-for-signing.md), unless a standby was waiting. A lost disk already relied on that, and a whole one waited all the same. Now it signs at once.
The tests are `TestSimulatedOriginThatCrashesTwiceHoldsNoSegmentBack` and `TestARestartWaitsOnlyUntilItKnows`, whose case of a wait now has an outage that is just too long for this.

**Open, and no rule can mend it without risking a reuse.** After a longer outage, only a witness can tell an image from a crash. Give such an origin many lives, each shorter than the round trips that a viewer needs to reach it.
To hold a segment for under a second in all, it must sign in one of them, having heard nobody. If the disk was an image, that uses a number twice, where one whole wait would have heard of it. A reuse is worse than a wait, so each start waits anew.
`TestWaitsThatCrashesCutShortHoldASegmentForUnderASecond` is expected to fail.

## With time in the flow

On 400 fresh trials from 42,000,001, 79 failed before [the work on outages](../after-an-outage.md), admission and narrow downloads, and 65 at 9dfbcfa9. Twenty-six were mended or excused, and twelve newly fail.
Eleven of those twelve have viewers whose download is under three and a half times the base.

| trials that fail | before | after |
| --- | --- | --- |
| near an outage of the origin | 31 | 22 |
| a cover under 1.4 | 11 | 2 |
| a download under twice the base | 7 | 9 |
| a late announcement ([num-22](num-22.md)) | 5 | 5 |
| all others | 25 | 27 |

Some of the first row's gain is the checker's. The score owes a segment unless the origin was down for over 3 s of its delay, so at a delay of 3 s it owes those that fell due during the outage.
The explorer now works out the flow from the first possible reconnection to each deadline of the backlog. If that falls short, it excuses the backlog and nothing else. On 300 other trials, that excused 6 of the 47 that failed.

**A wrong guess** was that the base loses to the upper layers after an outage. Of 39 small trials that failed, 29 still did when nobody fetched anything but the base.
Those either have little time left after a reconnection, or have a cover under about 2 on thin streams, where headers, acknowledgements and handshakes can take half of the upload.
Three [factorial designs](../idle-rules.md) tried some twenty changes to the origin's order, its children's needs and the time in hand. These helped:

| change | effect by itself |
| --- | --- |
| No upper layer while a fifth of the children need a late base, and most of the rest are too slow to help | −0.5 in the mean of ln(1 + misses), on 21 lean trials |
| A child counts as needing it even after it has been offered it | −0.2 there, near the noise |
| A child that shares nothing has a quarter of a stake, not 1/64 | −0.05 to −0.14 in three designs |
| A base that has been asked for queues level with the first copies of upper blocks | Seed 1353 fails in none of 40 runs, against 25 |
