# Putting the loosened checks back

By 47688dc1, nineteen checks had been loosened after they failed. Most are strict again, and two of them at once found bugs.

| check | now |
| --- | --- |
| The audit's `stale` | `stale-archives` wants every acknowledged segment on a majority, however old. It holds. With `archive_gb = 0`, a blank member still copies no overdue video. |
| The audit's `410` | A segment must be overdue, or have been kept from a running origin. A jump may cost three that were made after the restart. **This found** that an origin which woke from a freeze refused 3 s that were not yet due. |
| The audit's pauses and jumps | `off_air` is checked 4 s after the origin returns. A viewer may still leave out numbers that never had a deadline, as the protocol says. |
| `rollback`, `/healthz` and televisions | Reuse is excused only once the origin's wait is over. A well member has every segment that was acknowledged before it was asked. Players that use one relay directly are checked. |
| The score's excuse for `queued` | A watcher's skip is excused only if it was refused a place. |
| The ledger's model | No request may air twice. |
| num-5 and base-100 | Two of num-5's cases are back as expected failures. base-100 is mended, and tested. |
| Random kills | No gap at all in virtual time. On real processes, each number that is passed over must be overdue. |
| A relay's dips; one content for each address | The strict forms are the expected failures of relay-102 and [relay-230](bugs/relay-230.md). |
| The siege of a relay | Viewers share addresses again. **This found** [relay-233](bugs/relay-233.md). |
| hls.js through a cache | It has its default settings, unless an answer was really cut short. |
| The package's lost disk | It no longer sleeps. That stage has been run only on plain processes. |
| Tests of the download | They run on many seeds again. The old test of late adverts is back, with one change: they come 25 ms apart, and not in one instant, which no full link can do. The instant case is now a test that a stall sets no limit. |
| Tests that became rates | Unchanged. Each is the expected failure of a listed bug. |
| The explorer's excuse for a backlog | It covers only so many of the oldest segments that a flow could deliver the rest. |
| A viewer left with an idle origin | It had already been restored. |
| Tests of the clock | Still loose, but each now stands beside an expected failure: [lim-16](bugs/lim-16.md) and [lim-19](bugs/lim-19.md). |
| The origin's skips under the race detector | **Not put back:** two of eight loaded runs failed. The same tests count skips without it. |
