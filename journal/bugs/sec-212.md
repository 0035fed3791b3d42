# sec-212: a few viewers at a capped CDN were let in and out

**Found by** an independent test of [new-25](new-25.md). Twelve viewers' pictures stopped 4 to 13 times in two minutes, in three runs.

**Cause.** The origin signed a share, and did not know the viewers' lots. Where a few lay close together, a small step let them all in, and the next shut them out. The census also hears of each change late, so one excess was paid for twice.

**Mend.** A lot now follows from the viewer's address, so the census knows it, with what that viewer last took and whether it is waiting. The origin lowers the share only past those for whom there is room.
It raises it only if the mean and the latest reports are both over the cap, and only past as many as it must.

In three more real runs, 97 to 99% of the cap was used, and no picture stopped once the first crowd had been cut to fit, after 40 s.

**Not done.** Remembering the share that was too low needs no lots. But it finds the right one only by more trials, each of which stops a picture, and it cannot tell when to forget.

**Cost.** A modified viewer can choose its lot. It could already ignore it.

**Tests.** `TestASmallAudienceAtACapSettles`, `TestNobodyWhomACapLetsBackIsPutOutAgain`.
