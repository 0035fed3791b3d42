# num-11: a restart after a step of the clock lost segments (partly open)

**How it showed.** After a step of 3 s forward and a restart, 266 of 300 viewers had under 99% of the base.

**Cause.** A running origin ignores steps, but a new one took the wall clock.

**Mend.** On Linux the folder notes when the machine was booted, by the broadcast's clock, which is exact until the next boot. After one, or on another machine, the encoder gives the time, and the origin starts itself again by that before it signs.

That takes two requests that agree. At first a standby's request between them counted against it, so that nothing was signed while the two took turns.

**Tests.** `TestARestartAfterAStepOfTheClockKeepsTheBroadcastsTime`, `TestAnotherMachineTakesTheBroadcastsTimeFromTheEncoder`.

**Cost, and what is open.** A broadcast keeps a wrong clock, by which tickets expire too, until another begins or it has been off air for 20 minutes. A reboot onto a clock that is ahead, with a new encoder, looks like a longer outage, and viewers must [ask the time again](time-2.md): `TestARebootOntoAFastClockKeepsTheBroadcastsTime` is expected to fail. A lone tracker could be asked, and is not.
