# A summary from the census

**Decided:** each Hello carries what the player has shown since the last one that was answered. Every member adds up its panel's reports by match and minute, in a file for each minute.
Members compare those, and keep the fuller count of each.

## The problem

The census said how viewers were faring at one instant, and the dashboard forgot that after five minutes. It knew nothing of first pictures, devices or who sent the bytes.
A broadcaster could not say how a match had gone. The origin has no upload for a report from every viewer.

## Options

Only the chosen ones were built.

| question | chosen | not chosen |
| --- | --- | --- |
| What does a viewer send? | What has happened since its last answer, under a number, repeated until it is answered. | Its state at that instant, which misses an outage, since nobody can report during one. Or running totals, which a census that has restarted cannot subtract from. |
| Whose word counts? | The player's. | The peer's, which takes a paused tab, or one that cannot keep up, for a viewer with a picture. |
| How does it outlive a failover? | Each member counts everything, and takes a minute from another that counted more. | The ledger. That would put figures on the path of every segment. |
| How is it stored? | A file for each minute, so a save costs the same in any hour. | One file for the match, rewritten every second. |
| Which match does a report belong to? | Those that were on screen during its span, in proportion. | The one that is live when it arrives, which would lose each match's last seconds. |

A report is about 25 bytes of what was a Hello's padding. It adds as much to each of the panel's 285 reports a second that one member passes to another.
The simulator's viewers send none, so no message of theirs has changed in length.

## How close it is

Simulated, with real diaries and a real tracker: 20,000 viewers came over 150 s, stayed from 30 to 150 s, and left without a word. A tenth of the answers were lost. These are the errors over 21 seeds.

| figure | lowest | highest | seeds beyond 5% |
| --- | --- | --- | --- |
| Peak audience | −6.2% | +4.2% | 1 |
| Minutes watched | −4.9% | +3.4% | 0 |
| Median wait for a first picture | −2.6% | +2.9% | 0 |
| Bytes from other viewers | −4.9% | +3.6% | 0 |
| Minutes without a picture, which fell on a quarter of them | −5.8% | +6.3% | 3 |

That is the error of a sample of 2,000. Only a larger panel would lower it.

Real, by `make test-season`, with five viewers, a failover and a restart of the whole group: at all three members, the seconds watched, at the best quality and without a picture were within 0.3% of the viewers' logs.
The television's seconds were within 3%, and a latecomer's wait within 1%. Bytes from the origin were within 0.1%, and from the relay 2.4%.
Viewers carried only about 1% there, and that figure cannot be checked by itself: their logs include what they sent to the relay.

By `make bench-archive`, in three runs on one core, a page took from 0.09 to 0.12 s for two hours, and from 0.8 to 1.1 s for twenty.

## What was wrong at first

- Skips that are reported long after their time were counted twice, once as silence and once as skips.
- A report could claim two segments more than its span. A page that had frozen for 2.5 s honestly claimed more, and lost an eighth of that report. It is now four.
- The wait for a first picture was 87 ms short, since it left out the start of the WebAssembly.
- The median wait seemed 2.5% too long on nearly every seed. The guess was rounding, and finer ticks did not help. The test's own truth had ignored viewers whose first segment was a skip.

## A member that is cut off

`make audit PLANS=season` cut one member of three off from the others for 20 s. Eight viewers watched a match of 28 s, and every member said 183 of 224 seconds, with a peak of 7.
Viewers move among the trackers. The severed member's tracker answered them, so they forgot those reports, and its messages to the others were dropped. Each side had reports that the other lacked, and only the heavier count was kept.
In a traced run, nine reports, of 63 s in all, reached only the severed member.

Now a member that hears no majority keeps its reports in memory, and hands them over when it does. Each has an ID, from a keyed hash of the viewer's address and the report's number, so that it counts once.

| not built | why |
| --- | --- |
| A count for each tracker, and their sum | Sums cannot tell that a viewer repeated a report to a second tracker, as it does when the first is frozen or its answer is lost. |
| Replaying the trackers' messages | The census takes each as the viewer's present state, and remembers only its last report. |
| A severed tracker that does not answer | With no majority, nobody would introduce viewers. |

The first version counted too much when two members of five were cut off: a peak of 30 for 28 viewers. The majority missed two reports running, took the viewer to have left, and credited it with 3.5 s, before the reports came after all.
That credit now has the ID of the report that it stands in for, and is taken off it.

## What it cannot see

A CDN answers televisions from its cache, so a relay sees one request for all of them. Counting them would take a playlist address for each, which is never cached, for a sample at least.
That would undo what lets a cache ride out the loss of every relay, and was not built.

## The rules in full

These are the rules of release 0.5. [The manual](../docs/operators/summary.md) has what an operator needs of them.

### Doubts

If a summary may not be whole, it opens with the reasons, which the JSON has in `doubts`. It has none only if all of these hold:

- The match is sealed, or is still going on under a ledger that has seen all of it. Matches of release 0.4 and earlier have no seal.
- Each of its minutes has a sound file, and the disk has taken the latest figures.
- An origin was running to hear the last reports, at some time from 8 s to a minute after viewers saw the last frame. So leave it on for a minute after `match end`.
- The data folder has not been restored, moved or copied since the match began, unless its count had been closed by then. That happens ten minutes into the next match, when it can have no more replays or late reports.
- In a group, every member has answered.

### What is stored

`summaries/` in the data folder has a small file of totals for each minute of a match. It contains no address, key or ticket, and no figures for any individual viewer. It lists the reports of the last 4 s by a keyed hash, so that none is counted twice after a restart. A match uses between a few hundred kilobytes and a few megabytes, and is never deleted.

The totals are synced to disk every second, and before a summary is given. Each viewer repeats its last report with its next one, so they survive a crash or a power cut. A disk that takes over about 70 ms to save them gets them less often, down to every 30 s, and a crash can then lose the reports since the last save.

### In a group

Members forward every report to each other, so they all give the same summary. A member that was down or lost its disk copies each minute, of every broadcast, from whichever member counted the most in it.

When a member returns, the others also pass it the recent reports that it missed, so its count of that minute is whole. Each report is counted once.

A member that is cut off from the majority refuses to give a summary. It takes no reports either, so its viewers keep them for another member.
