# Telling a pause from a lost signal

*Superseded: [a pause is now a promise](a-pause-is-a-promise.md).*

**Decided.** A viewer says `off_air` only on fresh word that nothing is being made: a notice that the origin signs and the mesh spreads, or else a
tracker's answer. It skips only what it knows was made, but for up to a minute while its own link is congested. Otherwise it says `queued`, with the
reason. Every guess that this replaced was wrong on some path, and needed a rule for each failing case.

**Problem.** When manifests stop, a viewer that hears nothing cannot be right both ways. If the broadcast goes on, it owes a skip as each segment
falls due. If the feed has paused, the same skip throws away a segment yet to be made, which will keep that number. A late skip loses nothing; an
early one loses video for good.

| option | verdict |
| --- | --- |
| Let numbers follow the clock, or fill a pause with empty segments | Every skip is right, but the encoder sees a gap, against promise 4. Not built |
| Skip on the timetable, and take skips back | Hands the player a number twice, against promise 2. Not built |
| Take parents' silence for a pause, patched with witnesses, rumours and a bit from the tracker (61066ad) | Parents can be as cut off. 3 of 300 near copies of seed 292, and seed 5922, had late skips or an untold viewer |
| Skip on the timetable for 30 s, unless a tracker or a parent's echo says that nothing was made (7cff15a to b67ec26) | A false `off_air` from the echo, and up to 30 s lost after a pause. It grew five beliefs, probes, and the noticing of freezes and deafness |
| That, for less than 30 s | Only shortens the loss, and leaves a choked viewer owing skips. Not built |
| Skip only on evidence (`mostPresumed` = 0) | Loses nothing, but word can be seconds in a choked uplink |
| The same, and 3 s on trust if something has just been held up (be31f7d) | Loses 3 s at most, but one throttled link breaks promise 2 |
| **The same, and a minute on trust while the last sign was of congestion** | Loses a minute at most, and only if a congested link meets a pause of which no word gets through |
| The same, and on trust after any sudden silence | No late skip even at 0.5 to 2 kbps (0 of 6 on each wire), but a viewer whose link went down as a pause began lost 39 segments of it in a script. Tried in a working tree |

**A signed notice** was first turned down, because a dead origin signs nothing and everyone would then have skipped. Without skips on a guess, that no
longer follows. It is needed because a tracker cannot answer a large audience once in each delay. A viewer passes each to its children once, and says
no Hello while they come. A notice speaks only of its own time, so replay needs no rule.

**Congestion is not silence.** We expected a throttled viewer to hear its parents late. It heard nothing for up to 21 s, since one block takes
seconds, and by then it had hung up. So one that has had a picture and hears nobody keeps its parents for a delay and a segment. A late frame or a
held request is a sign of congestion until a request is answered promptly, or two prompt parents have nothing new. One was not enough: the last to stay with a choked viewer is often starved too, and with uplinks cut to 8 to 45 kbps
and segments of 250 ms, 11 simulated runs of 200 had late skips, and then none of the same 200 (`layermesh sim scenarios/extra/cut-uplinks.toml --seed N`, from 1 to 100, and again with `upload_factor = 0.05`). An offer counts once two parents make
it, so one liar cannot prolong the trust. A limit of 30 s was too short: after a cut of 30 s, one viewer had no word for 18 s more.

**Left.** We tried [fourteen kinds of cut](runs/pauses-and-clock.md#skips-on-evidence). Skips are still reported late in two cases:

- **A download too slow for one block in a delay**, which is about 5 kbps at a delay of 8 s and 20 kbps at 2 s, delivers just what a dead link does:
  nothing. Such a viewer says `queued` and reports its skips late, where release 0.1 was on time. We kept that rather than lose video whenever a dead
  link meets a pause. Under 1 kbps not even one packet arrives in a delay, so nothing could tell the two apart. A viewer that no parent and
  no tracker will answer is in the same place (explorer seed 1000621).
- **A congested viewer with no word for over a minute** stops skipping until it has some.

## Wrong guesses in the superseded design

Each is mended or removed. [The runs](runs/pauses-and-clock.md#asking-a-tracker) and [findings L to T](runs/audit-findings.md) have the
figures.

| we assumed | what happened | mend |
| --- | --- | --- |
| A tracker's answer comes too late for a choked viewer | That stopped mattering once the burden was reversed: skip *unless* told | An Introduction names the newest segment, for 8 bytes each way |
| An existing message would do as a probe | It has no nonce, so an old answer passed for a new one | A Probe with the Hello's nonce |
| A belief in a pause may lapse | One lost Hello, or a freeze of 4 s, skipped up to 29 segments yet to be made | A confirmed pause ends the timetable (6ba0279) |
| Any tracker will do | A stranded viewer could draw the bad one of two for a whole delay | Take them in turn (6ba0279) |
| On waking, skips are urgent | Half a second's wait lost video in 49 of 70 scripted stories | Ask for a whole delay (d7b2118): none. Asking all trackers at once would not help a link that is slow to come up |
| Only the latest Hello's answer counts | A slow tracker was as good as none; a jump in the numbers read as a pause | An answer is evidence since its own Hello, however late, and evidence is only added to (2ead1d1) |
| A viewer that hears nobody for 2.5 s is cut off (95430c7) | Behind a dwindling download one block takes longer, and skips were up to 21 s late. The explorer never cuts a download by more than half | Only a viewer that the origin alone has fed stops skipping (76b3a97) |
| It is enough to stop if the *origin* falls silent | It still skipped 29 when a link went down | Tried in a working tree |
| A newcomer's window may reach back before a pause | One who came up to 3 s before the feed counted those as missed, and said `queued` | It keeps the newest segment that it was first told of (2127658) |
| Joining fails after 4 s | Early in an outage it said `queued`. Taking 3 s without a segment for a pause would be wrong for long ones | The 4 s run from the latest Hello that found nothing made (2127658) |
| Late frames mean a full downlink | A tab held up for 600 ms at a time cut its download to the base | Disregard any half second in which its own timer was late |
| A tracker's first answer may restart those 4 s | A slow one left a viewer untold for 8 s (seed 4006783) | Only an answer that shows a pause does |
| A newcomer in a pause can tell at once | `make audit` failed: a restarted origin's tracker names no segment, so one was `queued` for a second | It has 4 s to find out (be31f7d) |

That design also left three cases that it could not tell from their opposites. With every tracker silent and parents who had nothing, it said
`off_air` and skipped late. With nobody answering for 0.6 of a delay as a pause began, or a whole delay later, it lost what it skipped. Cut off in a
confirmed pause, it reported skips only on hearing again. And a large audience asked as seldom as every 30 s.
