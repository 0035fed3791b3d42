# busy-11: A page threw away a good visit on its first guess at the download

**Found by** repeating `TestAVisitThatBeginsBeforeThePlayersScriptIsThePlayersOwn` on full cores, where it failed 11 runs of 30. [busy-3](busy-3.md) had blamed only slow pages.

**Cause.** The page judged whether its early pipes would last by the first estimate of the download that was under 2.5 s. That is nearly always just under, even for a file that has come and is only being unpacked.
So a visit that was over about 0.6 s old was closed, with six offers, and all were made again, for a peer that started 0.4 s later.

**Mend.** Pipes that are under 1.5 s old wait for the next estimate. If the first was right, over 1.5 s is then left for new handshakes, which need 0.9 s.

**Test.** The same one passed 24 runs of 24. The time to a first picture was not measured again.
