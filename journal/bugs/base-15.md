# base-15: A few stayed queued for a minute while thousands came in

**Found by** the runs that were made to measure the mends.

**How it showed.** In `rtc-tight` at 10,000 viewers, at 1788fa0, two were under 99%. They were queued as the audience arrived, and stayed so for 46 and 63 s, at a cover of 1.47.

**Cause.** [base-6](base-6.md)'s mend lets a long queue in by a draw, which a large audience's unluckiest can go on losing.

**Mend.** A viewer adds up its chances, and is let in when they come to between one and two.

**Test.** `TestNobodyLosesTheDrawForLongWhileOthersAreLetIn`. The run that showed it, with this mend alone, has nobody under 99%.
