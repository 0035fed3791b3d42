# base-310: children waited for TCP's backoff after the origin was back

**Found by** tracing simulated failures.

**How it showed, and why.** In seed 81000053 the first child was back 1.0 s after the restart, of which round trips explain 0.3 s. A machine that is down or cut off refuses nothing, so a new socket waited a second or more for TCP to try again. An offer that had gone down a stale socket was not repeated for 1.5 s.

**Fix.** While such an offer waits, a native viewer makes a bare TCP call every 100 ms. If one is taken after others were ignored, it replaces the socket and repeats the offer. A frozen or busy server takes the first call, and gets no more. The link model does the same.

A browser cannot make a bare call, so it gains only the repeat, and the model overstates how soon a browser returns after a power cut. Calling every member of a group was no better, and would fill a slow uplink.

**Test.** `TestKnocksEndASocketOnlyWhenItsMachineHasBeenAway`, `TestAnOfferToTheOriginOutlivesOneStaleSocket` and `TestADialReachesAnOriginAsSoonAsItsMachineIsBack`.
