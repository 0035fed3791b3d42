# sec-212: a few viewers at a capped CDN are let in and out (open)

**Found by** an independent test of [new-25](new-25.md). Twelve viewers' pictures stopped 5 times in two minutes before that mend, in one run, and 4 to 13 times after it, in three.

**Cause.** The origin signs a share, and does not know the viewers' lots. Where a few lie close together, a small step lets them all in, and the next shuts them out. No mend has been tried.

**Test.** `TestASmallAudienceAtACapSettles` is expected to fail.
