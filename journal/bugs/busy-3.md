# busy-3: Two tests of early connections raced the page's own limit

**Found by** CI, on a host that took 30% of the cores.

**How it showed.** `TestAVisitThatBeginsBeforeThePlayersScriptIsThePlayersOwn` waited in vain, while the page played. With 30% of seven cores taken in bursts of 20 ms, it failed 2 runs of 3.
`TestAConnectionThatOpensDuringTheDownloadBringsTheVideo` had done so once (early-connections).

**Cause.** A page gives up its early pipes after 3 s, because a tracker hangs up at 4 s. A slow page does that rightly, and the tests asked for the pipes regardless.

**Mend.** Both wait for a page that starts in time. One whose peer starts within 1.5 s, as on any quiet machine, must use its pipes, or the test fails at once.
