# screen-80: a test of the screen took a slow computer's lead for a missing report

**Found by** a run of the browser tests on starved cores.

**How it showed.** `TestATabOpenedInTheBackgroundHoardsNothing` failed once. With six of it and six busy loops on three cores, it failed once in 18 runs, at the check that all but the last two segments had been reported.

**Cause.** The check was wrong. A segment that is not shown is reported at its end, and a slow computer [is handed](screen-10.md) its segments 0.8 to 1.25 s ahead. So three can be outstanding.
In eight starved runs that were traced, that happened in each, never with a lead of under 0.8 s, and the reports were all in order.

**Mend.** More than two may be outstanding only until the oldest is 1.6 s past due, which is when a quick computer is handed the third. A page that was made to report 2.8 s late fails that.
