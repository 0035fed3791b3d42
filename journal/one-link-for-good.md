# One link for good

A channel is one broadcast that never ends, and a match is a range of its segment numbers. The ledger keeps the programme, and refuses segments between matches.
So nothing that holds the link has to change, and every member agrees on where each match begins and ends.

## The problem

Each broadcast had a name, and the name was in the link, the tag, every object's address and every ticket. A second match meant either a new link everywhere, or the old broadcast again with
"off air" as its only message: no title, no start time, no end, and a playlist that never finished.

## Options

None of the losing ones was built. They lost on the reasons given, and have no numbers.

| question | option | verdict |
| --- | --- | --- |
| What lasts? | A new broadcast for each match, and a signed pointer from the old to the new | No. Relays, trackers, caches and tickets all go by the tag, and the waiting mesh would break up just as the video came. |
| | One broadcast, divided by segment numbers | Chosen. The numbers last 68 years at a second each. The segment length and the delay stay fixed, because the rule for jumping after a lost disk is reckoned from them. The ladder is not in that rule, so it may change. |
| Who stops the video? | Players hide it | No. Anyone could watch the test card or hear an open microphone, and a countdown would cost 1.8 GB an hour. |
| | The origin's ingest, outside the log | No. A segment and an order could pass each other in a failover, and members would differ on the last number. |
| | The ledger's leader | Chosen. It answers 410, which every encoder already takes as "drop it and go on". That of 4beecc4 was tried, and does. |
| What are viewers sent? | The whole season | No. It would outgrow a bulletin's 8 KiB after about 150 matches, and every newcomer would fetch it. |
| | The last, the live and the next match | Chosen. The rest stays in the ledger's state. |
| Does a match start by itself? | At its time | No. It would put out whatever the encoder had. A match that is overdue turns the dashboard amber instead. |
| How is the link found? | Written into the page | No. That serves only the page. |
| | `/link` | Chosen, for the element and `watch` too. It costs a round trip. |

Scheduling the first match while on air was a trap: by the rule, it took the channel off air. What is going out now becomes an untitled match, and only ending it stops it.

## The waiting mesh

Viewers already kept their neighbours through a pause, but nobody had measured a crowd that has never had a segment, and so knows nothing of the supply.
For these simulated runs the lab's encoder was patched to start at 45 s. The audience arrived in the first 25 s, and the origin had 20 Mbps.

| audience | viewers | played the first segment | least for any of the next 15 | mean layers in segments 1, 6 and 12 |
| --- | --- | --- | --- | --- |
| `rtc-cup-final`, a new channel | 1,000 | 100% | 100% | 1.0, 2.5, 4.0 |
| the same, after an earlier match of two segments | 1,000 | 100% | 100% | 1.4, 2.6, 4.1 |
| `rtc-cup-final`, seed 7 | 4,000 | 100% | 100% | 1.0, 2.8, 4.1 |
| `rtc-tight` | 2,000 | 99.8% | 100% | 1.0, 1.0, 1.0 |

So the core needed no change.

## What went wrong

- The first version put the whole programme in each entry of the log. Scheduling a season by script would have had each save write megabytes. An entry now has only the order.
- Bulletins are refused while a disk is in doubt, and only a new segment ends the doubt. A folder that was moved between matches could then never have started one. Orders are therefore obeyed in doubt.
- The element fired its event several times a second, because Go hands over a map's fields in random order, and the comparison was of their JSON. The season's test found it.
- A tracker sends its notice before the programme, and the page looked at the programme once a second, so "off air" flashed up before the countdown.
- `match start 'Cup final'` was refused as not a number, which was the first thing tried.
- The dashboard's picture seemed to take 25 s to start. Chromium does not play a muted video that is scrolled out of sight.

## What is left

A viewer with no UDP read the news 20 times in 10 s of waiting. A notice holds for only 3 s, so that cannot fall far unless notices are longer between matches, which would delay the start.
