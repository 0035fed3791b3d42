# base-411: five viewers change quality every ten seconds (open)

**Found by** an independent review of the journal, where [base-11](base-11.md) mentions it.

**How it shows.** Five viewers of `rtc-cup-final` beside an origin of 8 Mbit/s changed quality 3.5 to 7.9 times a minute, on six simulated seeds. Beside 60 Mbit/s they changed once at most.

**Probable cause.** One viewer's layer is a tenth of the supply, so the tide swings around it. The damper that would stop that is off for the origin's children, which here is everyone. No fix has been tried.

**Test.** `TestSimulatedFiveViewersWithNearlyEnoughUploadKeepASteadyQuality`, which is expected to fail.
