# base-14: A viewer that shares nothing spent its allowance on layers that it never finished

**Found by** the runs that were made to measure the mends.

**How it showed.** In [K26](K26.md)'s audience, one sent 23 kB more than it is promised, and one in twelve was over by less. It had fetched 9 MB that it never played, and saw only the base for 40 s.

**Cause.** It asked for upper layers whenever it had a little in hand, and stopped when that ran out. So it finished none, earned nothing by them, and was always at its limit, with requests still open.

**Mend.** One that has run short takes layers again one at a time, each when it has saved for a delay of it. On four seeds nobody is within 30 kB of the promise, and efficiency rose from 0.55 to over 0.6.

**Tests.** `TestOneThatRanShortSavesForEachLayer`, `TestSimulatedAudienceThatReliesOnRelaysGetsTheBase`.

**Cost.** Such a viewer takes some seconds for each layer on its way back up.
