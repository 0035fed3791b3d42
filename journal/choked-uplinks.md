# An uplink too slow to ask

**Problem.** The [fault explorer](fault-explorer.md) throttles some viewers to 10 or 20 kbit/s, and starts others at 80 without telling
them. The base can be asked for with about 4 kbit/s, yet they lost it for as long as the throttle lasted. Printing one such viewer's
state each second showed why. Its requests queued in its own uplink, so every parent seemed to fail, and it dropped them. Each new
parent cost a handshake, which is a second of such a link. A handshake that took over 0.8 s was doubted, so it began more, until
sixteen were open and none could finish.

In seed 292 this gave a wrong answer. Just after an outage, a viewer was left with one or two parents as choked as itself, took their
word that there was nothing new, and said `off_air` while skips fell due.

**What it does now** (`peer/choke.go`, 652d811 and 690b52e).

- *It notices sooner.* It used to time the answer to a request for a manifest, but gave the request up before a late answer came. Now an
  advert that was sent well after the request should have arrived is evidence too, and so is a slow handshake.
- *It stops making things worse.* It dismisses its children, blames no parent, dials only if nearly alone, and asks twice a second, for
  more at once. Neighbours and trackers stop naming it, since it must pay for others' handshakes too.
- *It needs witnesses to say `off_air`*: the origin, or up to three parents that answer its requests. Otherwise it reports skips on
  the timetable. The price is that a viewer who loses most parents while the feed is paused skips up to 30 s of what follows. Being
  choked was at first reason enough too, until the [independent check](independent-check.md) showed that two liars could fake it.
- *It does not say `off_air` against the word of a proven parent* whose newer manifest fails to come. It says `queued`.

| | before (3545051) | after |
| --- | --- | --- |
| Seed 292, with its longest round trip raised by 0 to 47 ms: runs with a skip reported late | 48 of 48 | 0 of 48, and 0 of 200 |
| The same: runs in which a viewer had no picture from ten segments, and was not told `queued` | 42 of 48 | **1 of 200** |
| `scenarios/extra/choke.toml` at 1,000 viewers: under 99% | 3 | 0 |

With the round trip raised by 0 to 299 ms, 11 of 300 runs had a violation at 22722d7, and **3 still do** with the last rule above. In two a viewer
goes untold for ten segments (of 250 ms), and in two it reports skips up to 1.5 s late. It has 15 kbit/s, the origin has just been away
for 8 s, and its parents know no better. To tell that from a broadcast that has stopped, it would have to test its own link while off air.
[It now does](off-air.md), which has replaced the last two rules above.

**Not built at the time: a tracker that names the newest segment.** It was our first idea. But a Hello waits in the same queue of five seconds as
every other request, so the answer would come too late, and it needs a new message from the origin to each tracker.

**Wrong turns.**

- *Three parents for any viewer with a low estimate.* Estimates are often too low, and three slow parents cannot supply the base. The limit
  is now five, and ends soon after the choke.
- *Handshakes charged in time, at the estimate of the moment.* Sixteen of them, charged just after a cut, barred dialling for over a minute. They
  are now counted, and an idle uplink earns them faster.
- *Waiting longer for a handshake after a slow one* made no difference (59 of 336 hard runs failed, against 58). Nor did crediting the
  gauge with bytes that overtake a block (105 of 395, against 106).

It has [since](fault-explorer.md#from-17-to-9) stopped answering handshakes too, stops dialling at the first sign, and keeps parents that seem to fail it.

**Left, before that.** A viewer cut to under about 20 kbit/s can have filled its queue before it notices, and then still loses up to ten seconds (seed 441).
One that joins at 80 kbit/s, believing that it has 640, can still be short of parents when the base is first owed (seeds 733 and 1936).

## Before it notices

Those seeds had one thing in common. In the two or three seconds before a viewer knew that it was choked, its parents seemed to fail, and it began a dozen handshakes:
four seconds' worth of an uplink of 18 kbit/s. And it knew only by manifests, of which there are none in an outage. Since 56ba848:

- It remembers when the latest message to be answered was sent. Only three dials may be begun after that, so they go no faster than the uplink drains.
- Any request that is overdue at a live parent, with nothing sent since answered either, is a witness.

| on 12 hard scenarios, 8 runs each | failed |
| --- | --- |
| neither | 38 |
| the limit on dials alone | 38 |
| both | **22** |

On a wider set of 162 runs, taking the limit out again raised the failures from 10 to 21, so each needs the other. Budgeting dials by the last *measured* upload, and not one raised
on hope, did no good (10 with, 6 without), and was never committed. A reviewer found that two parents crashing together could pass for two witnesses; a parent now has to be heard from after the request (f360527).
