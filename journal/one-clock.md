# One clock

**Decided.** A viewer keeps bounds on the origin's time from each tracker or relay that has answered, and goes by the interval that most of them agree on.
Nothing else moves its time. If it cannot bound the time, it says `clock_unsure` and plays nothing. This supersedes the guesses in [time-2](bugs/time-2.md), and the reckoning
from manifests in [time-6](bugs/time-6.md). The rules are in [the protocol](../docs/developers/protocol.md#the-time).

## The problem

A viewer believed whichever tracker had answered last, so one wrong tracker of three moved its time at every third visit. Around that had grown rules which corrected the time by guessing:

| rule | what became of it |
| --- | --- |
| The last answer replaces the bounds, if it does not overlap them | One reading for each source, and a majority of them |
| When the clock is renamed, play half a second sooner, or as much as manifests have become prompter. Two further rules kept that from bringing skips forward | Deleted. It was early when an encoder caught up just then (time-2), and late after a larger step |
| After two hours with no tracker, keep time by the promptest of each 256 manifests, less any sudden change | Deleted. It was late if manifests crept slower (time-6) |
| A manifest that comes too soon replaces the bounds | It only rules out the sources that it contradicts |
| A long gap, or adverts that seem quicker than ever, show that the local clock may have jumped | Kept. They only make the viewer ask |
| A relay keeps a clock of its own, by listening in on its peer | Deleted. It reads the peer's |
| Tickets are judged by the last Introduction | They are judged by the peer's clock, once that holds |

The origin's children still tell it when its machine has stood still, since nothing else can if it is alone. That moves no clock either: it only changes the name.

## Choosing the interval

| option | verdict |
| --- | --- |
| The median of each bound (`bounds.Agree`), and nothing else | A reading widens by 0.72 s an hour. Two trackers that had died would in the end outvote the one that lived, and so would two slow ones. |
| Keep one interval, and poll every tracker when an answer contradicts it | One wrong tracker of three would cost two more visits each time that anyone met it. |
| The median, narrowed by the readings that agree with it only if it is over half a segment wide | Built, in "Take a pause only on the origin's promise, and the time by majority". A first answer pays for a handshake, so a third tracker's could raise the later bound by 340 ms at once. In a simulated group, about one viewer in 150 then skipped a segment that it held. |
| **The median picks out the majority, and the interval is what their readings share** | Chosen. An answer that agrees can only narrow it. A wrong tracker can pull the time to an edge of the others' bounds, and no further. |

Only the last two were built. With no majority, the interval spans all the readings. `Agree` gives a tie to the later time, which suits an origin. But a viewer that
took a tracker's word for an hour ahead would skip all that it held, and could not take that back. A span holds if either is right, and the rules for wide bounds then apply unchanged.

If the viewer's own clock jumps, all of its readings are wrong together. So it forgets them if it had reason to suspect that, and a source contradicts its own earlier word. At first any source would do.
Then a tracker whose clock raced could move a viewer that had only been kept waiting for the processor, which reported deadlines two minutes early. The source must now have agreed with the rest before.

A newcomer has one reading, so it asks a second tracker at once if there are three or more. A visit costs the origin 5.3 kB, and that limits how fast a crowd can come in.
So a newcomer that is told to come back after over a minute does not ask until then. **Until that visit, one wrong tracker does move its time**, unless it is so far out that
a manifest comes too soon or seems overdue, which is from about 2 s behind or 3 s ahead.

## A new name

The name of the clock now lasts through failovers and restarts. It changes only if an origin that is alone had to guess the time, or found that its clock had moved.

No manifest shows how far a new clock is ahead: a prompt one on a clock that has leapt looks just like a late one on a clock that has leapt further. So a viewer plays what the old clock signed, and nothing
signed by the new one until a tracker has answered. That leaves about 6 s. A tracker answers about 1,100 visits a second, so **an audience of over about 7,000 for each tracker loses its picture in part**, until its turn comes.
The old guess kept that picture, and was sometimes late.

That would be a poor trade for a frozen virtual machine, which is the commonest cause, and one that lying children can feign. But a clock that has only lost time leaves the later bound true. So the origin then adds one to the name,
and viewers play on while they ask. They are early by the loss until they are answered, and never late.

## Limits

Each has a test of what does happen. In each, the viewer receives the same messages at the same readings of its own clock as in another case where to do otherwise would be late.

| case | what happens | looks just like |
| --- | --- | --- |
| A standing queue in a newcomer's uplink | It plays early by as much. | The same queue in its download |
| An origin that is alone is frozen for under about 2 s, and no other clock shows it so | Viewers are early by as much, until their next Hello. | An encoder that is late |
| No tracker answers for over five hours | It plays ever earlier, by up to half of the delay, and then says `clock_unsure`. It used to play on, and was sometimes late. | Manifests that creep slower |
| The origin's clock steps forward by over a quarter of a second | The segment that is about to be played may be skipped. What plays before the first manifest under the new name goes by the old clock. | No step |

A viewer that gets no processor reports its skips only once it runs again ([time-30](bugs/time-30.md)).

## Size

The viewer's `clock`, `timetable`, `playout` and `status` went from 1,289 lines and 46 constants to 1,184 and 32, with [the change to pauses](a-pause-is-a-promise.md).

## What it did to the rest

These are simulated, with 2,000 viewers on seed 1, one run each. The new figures include the ledger and the list of servers. No run had a violation, or a viewer under 99% of the base.

| | 4beecc4 | 01707e8 |
| --- | --- | --- |
| `rtc-cup-final`: efficiency, and in its worst 10 s | 0.838, 0.813 | 0.838, 0.818 |
| `rtc-outage` | 0.770, 0.555 | 0.773, 0.592 |
| `rough` | 0.908, 0.702 | 0.907, 0.706 |
| `hostile` | 0.863, 0.820 | 0.860, 0.808 |
| `explore --from 6000001`: seeds that fail, of 200 | 12 | 14 |
| and of 800 | 62 | 63 |

By itself, the commit that changed the viewer took those last two from 13 and 61 to 15 and 63. Both seeds that it added had parted from the old run within the first 5 s, long before their faults.

In `rtc-failover` the trackers had 460 to 640 Hellos in every 2 s, through all five losses of a member. The one exception was 1,036, as a frozen leader woke.
