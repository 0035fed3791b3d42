# K50: a tab that does not share can send over a tenth of what it receives

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** One run of `make bench-consent` gave 10.2% on a slow link. With a stream of 200 kbit/s and four other viewers it was 15%: 38 kbit/s.

**Causes.** Two fifths of that was a bug. Viewers short of parents asked the tab, their child, to be one. That takes no handshake, so nothing paced it: it
said no six times a second, with a list of contacts each time. The rest is acknowledgements, keepalives and requests, much of which is the same however little video comes.

**Mended.** A viewer does not ask a child that offers no upload. The same case now gives 22 to 23 kbit/s, which is 9.5 to 9.7%, in three runs.

**Test.** `TestAChildThatSharesNothingIsNotAskedToBeAParent`.

**What is left.** Counted packet by packet, a tab with only the origin for a parent sends 12 kbit/s for 200. Each further parent adds 0.8 in the browser's own keepalives,
and about as much in acknowledging adverts. With seven it was 11%.
A tenth was a target, which no promise names. `TestATabThatDoesNotShareKeepsToItsAllowanceOnAThinStream` holds a tab to the promise, at 100 kbit/s. The same costs come before a first picture, so one
who leaves within seconds may also be over [the promise](../non-sharing-viewers.md) of 15% of what it played, plus 50 kbit/s.

**Fewer parents was tried, and is worse.** A tab that shares nothing was made to want only three, or two. These are single runs in the test's mesh, by the kernel's count, on a busy machine.

| stream, kbit/s | other viewers | parents wanted | held at the end | received, kbit/s | sent | share |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 4 | as usual | 5 | 123 | 15.8 | 13% |
| 100 | 4 | 3 | 4 | 126 | 20.5 | 16% |
| 100 | 4 | 2 | 3 | 128 | 23.2 | 18% |
| 100 | none | as usual | the origin | 116 | 8.3 and 8.6 | 7% |
| 8 | none | as usual | the origin | 14.8 | 5.3 | 36% |

Why it sent more was not traced. But even at no such cost, the four other parents add 1.8 kbit/s each to the origin's 8.4, so a tenth of 100 kbit/s has room for two parents in all.
Under three a viewer cannot outvote a liar, and [fewer parents has cost the base](../consent.md) before. The base comes first, so the change was dropped.

**No rule can keep every stream under a tenth.** A layer may be as thin as 1 kbit/s. The browser sends 0.8 kbit/s of keepalives on its one connection, whatever the page does, and
receives about as much. It also acknowledges each segment, in 85 bytes or more, which is 0.7 kbit/s. To make that a tenth the tab must receive 15 kbit/s, before it has asked for anything.
Only padding would do it, which saves the viewer nothing. That is why the promise has its flat 50 kbit/s, which every run here is well within.
