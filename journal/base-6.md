# base-6: Admission collapses when upload is barely enough

**Open.** With 300 viewers on WebRTC and no fault, 88% of viewing time is spent queued at a cover of 1.15, 71% at 1.25, 22% at 1.30 and 3% at 1.35 (K14).
Over a hundred get a picture and lose it. A very large rush into a tight mesh fails likewise (K30).

**Cause.** The queue enters together, overfills the mesh and is shed together. With few watching, the cover still reads low.

**Tried.** Turns ordered by upload, over 16 s or 40 s, left 97 to 99% queued. Random back-off was worse too.
So was letting the queue in a few at a time, at a rate that grows while there is room and falls with each failure: the few who are let in among so many queued get no picture even at a cover of 1.5, probably for want of parents who are watching.
Having the newest withdraw first, and not those with good links, cleared five runs of seven at 1.25, but brought back [base-5](base-5.md).

**Tests.** `TestSimulatedFullMeshServesThoseItHasRoomFor` and `TestSimulatedNobodyIsQueuedWhileUploadCoversTheBase`, which are expected to fail.

**After fast viewers leave.** Ninety are left with a cover of 1.19. They hold out for half a minute, and then nearly all skip and are queued. At 1.31 nobody skipped in the first 40 s.
Nothing was tried. `TestSimulatedThoseWhomTheFastLeaveBehindKeepTheBase` is expected to fail.
