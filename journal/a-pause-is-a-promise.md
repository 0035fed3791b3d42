# A pause is a promise

**Decided.** A viewer is `off_air` only while it holds the origin's signed promise that nothing is due before a time. The origin never takes that back.
With no promise the viewer says `no_signal`, and reports each deadline as missed. This supersedes [pause-detection](pause-detection.md),
[time-3](bugs/time-3.md), [time-15](bugs/time-15.md) and [time-80](bugs/time-80.md). The rules are in [the protocol](../docs/developers/protocol.md#pauses).

## The problem

A notice used to say only that nothing had been made *so far*, and a tracker's answer said the same without a signature. An encoder that had been cut off
could later hand over a backlog, with the due times that it would have had. So a pause could be filled after viewers had been told of it.

A viewer therefore had to guess how long to believe a pause. It believed one for a delay, unless its parents had been silent for 1.8 s, or for 0.95 s if
there were two. A lone tracker gave the age of its word, and called that zero if the origin had said Bye, or had closed its own socket but not through a proxy.
Three bugs stayed open, each with a failing test and a proof that no such rule could mend it:

- a viewer with one parent, cut off in a pause, reported its first deadlines 2 s late (time-3);
- viewers who were cut off together reported up to a delay late (time-80);
- a dead origin was `off_air` or `no_signal` according to how it had died, and one that restarted behind a cut hid its deadlines (time-15).

## Options

| option | verdict |
| --- | --- |
| Keep inferring, with shorter waits | Tried before: see time-80. It is still late, and one lost answer changes a viewer's state. |
| **The origin promises, and refuses a segment that would break the promise** | One comparison in the viewer. A cut-off viewer reports exactly the deadlines that were not promised, each within 100 ms. |
| Put the promise in the Introduction | It would take 76 of the 96 bytes that are there for contacts, just when a crowd gathers before the start. Not built. A tracker sends it as a frame of its own, which it can leave out in a surge. |
| Have every viewer ask a tracker before its promise lapses | A notice that is 1 s late, as in a failover, would send the whole audience there. Not built. Only a viewer with no parent, or whose last notice came from a tracker, asks ahead. |

## Measured

These are simulated, on the WebRTC wire with 1% loss and the classes of `rtc-outage`. The simulator has no event for a pause of the feed, so in a working tree its encoder was made to stop
for 40 s. A tenth of the audience crashed during the pause, and as many joined. Each figure is one run.

| | 4beecc4 | with promises |
| --- | --- | --- |
| 2,000 viewers: Hellos in 10 s on air, just before | 2,898 | 2,896 |
| The most in 10 s of the pause | 2,929 | 2,869 |
| Viewers who were told anything but `off_air`, `joining` and `playing` in turn, of 2,000 | 0 | 0 |
| Viewers who reported a missed deadline | 0 | 0 |
| The same two counts at a delay of 3 s, of 1,000 | 0 and 0 | 1 and 0 |

That one was a newcomer which had no parent yet. A promise then lasts 1.1 s, and it looked only twice a second whether to fetch the next. In a script, such a viewer
changed state 70 times in a minute. It now looks at every tick, and asks once for each promise without backing off (`TestAViewerWithNoParentFetchesEachPromiseInTime`).

## Jumps in the numbers

An origin that has lost its disk passes over every number that can have been used since the broadcast began, pauses and all. A viewer used to report up to 120
numbers at each end of a jump besides those that there had been time for, so after a pause of 150 s a loss of 3 s gave 156 skips.

It now keeps the earliest that its next segment can be due, by the segments before it and by the promise. If a later segment leaves fewer deadlines than numbers, it
gives those deadlines to the last of the numbers, and says nothing of the rest. It takes the last and not the first because those are the numbers that it may yet be offered.
With real processes, a jump of 36 numbers after a pause of 30 s gave 5 skips, for the 5 s without a picture.

The same count replaced two other rules. One checked that a tracker's newest segment was possible. The other kept a tracker from making skips come faster than segments.

## Wrong guesses

- We first took a viewer to be served by the mesh if a parent sent it the notice that it held, new or not. On paper that fails in an island of viewers, who pass a tracker's notice
  back to the one that fetched it, which then does not fetch the next. So only news counts.
- We thought that the promise alone would show a newcomer which numbers were from before a pause. But a pause of under 3 s has no notice, and before the first segment there is no newest.
  A real viewer that came before the broadcast said `not_receiving` for a second, because its window reached back to number 0. The manifest's count of its own run covers both.

## Costs

- An origin that is killed is `no_signal`, even to viewers whose lone tracker saw it die. They report missed deadlines until it is back.
- Notices come every second, where they came every two.
- An encoder that was only cut off cannot hand over the part of its backlog that would be due in the next 2 to 3 s.
- A viewer that hears nothing of the first segment after a pause for 2 s says `no_signal`, and may report a deadline or two for which nothing was made.
