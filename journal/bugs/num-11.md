# num-11: a restart after a step of the clock lost segments (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** After a step of 3 s forward and a restart, 266 of 300 viewers had under 99% of the base.

**Cause.** A running origin ignores steps, but a new one took the wall clock.

**Mend.** On Linux the folder notes when the machine was booted, by the broadcast's clock, which is exact until the next boot. After one, or on another machine, the encoder gives the time, and the origin starts itself again by that before it signs.

That takes two requests that agree. At first a standby's request between them counted against it, so that nothing was signed while the two took turns.

An encoder whose last answer was lost was not asked, and then took the wrong time from the answer to its repeat. The model found that at seed 40,970, as a reuse after an image.
Now it is asked first (`TestARepeatIsNotAnsweredByTheWrongClock`).

After a reboot the origin also asks its lone trackers, before it starts. Their word is not signed, so it can only put the clock back, no further than the last
segment, and only on a disk that is whole. A lie can then hide an outage, and no more. On any other disk the clock bounds the numbers, and a lie could cause a reuse, as it still can on
an image, which [passes for whole](num-5.md).

With tickets, a false one could at first hide an outage of any length, and with it make every ticket since then good again. For a while they were not asked at all. Now the origin also reads the `Date` of an answer
from `ticket_url`, whose clock sets each ticket's end, and goes back no further than that. It is in whole seconds, so a lie can still give tickets a second and a round trip more.

With no such site to ask, the trackers are not believed. An outage of 10 s, a clock 30 s ahead and an honest tracker show the origin just what an outage of 40 s, a right clock and a false tracker do.
No signature helps, since one can show that a time has come, but not that no later one has. A second clock for tickets alone would keep the picture, but only by judging them by the one that is ahead, so it has not been built.
`TestALoneTrackerGivesTheTimeDespiteTickets` is expected to fail.

**Tests.** `TestALoneTrackerGivesTheTimeAfterAReboot`, `TestALoneTrackerKeepsTheTimeForAnOriginThatHasGone`, `TestARestartAfterAStepOfTheClockKeepsTheBroadcastsTime`, `TestAnotherMachineTakesTheBroadcastsTimeFromTheEncoder`.

**Cost, and what is open.** A broadcast keeps a wrong clock, by which tickets expire too, until another begins or it has been off air for 20 minutes. A reboot onto a clock that is ahead, with a new encoder and no lone tracker that can be believed, or no whole disk, looks like a longer outage, and viewers must [ask the time again](time-2.md): `TestARebootOntoAFastClockKeepsTheBroadcastsTime` is expected to fail. A tracker that is down delays the start by up to 1 s.
