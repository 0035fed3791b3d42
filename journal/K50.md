# K50: a tab that does not share can send over a tenth of what it receives

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** One run of `make bench-consent` gave 10.2% on a slow link. With a stream of 200 kbit/s and four other viewers it was 15%: 38 kbit/s.

**Causes.** Two fifths of that was a bug. Viewers short of parents asked the tab, their child, to be one. That takes no handshake, so nothing paced it: it
said no six times a second, with a list of contacts each time. The rest is acknowledgements, keepalives and requests, much of which is the same however little video comes.

**Mended.** A viewer does not ask a child that offers no upload. The same case now gives 22 to 23 kbit/s, which is 9.5 to 9.7%, in three runs.

**Test.** `TestAChildThatSharesNothingIsNotAskedToBeAParent`.

**Still open.** Counted packet by packet, a tab with only the origin for a parent sends 12 kbit/s for 200. Each further parent adds 0.8 in the browser's own keepalives,
and about as much in acknowledging adverts. With seven it was 11%. So no rule keeps every stream under a tenth. Fewer parents would move the line, and put the base at risk, and that was not
tried. `TestATabThatDoesNotShareSendsUnderATenthOfAThinStream`, now with 100 kbit/s, is expected to fail. The same costs come before a first picture, so one
who leaves within seconds may also be over [the promise](non-sharing-viewers.md) of 15% of what it played, plus 50 kbit/s.
