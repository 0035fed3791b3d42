# new-25: made-up viewers lowered a capped CDN's allowance (partly open)

**Found by** a review of the documents. **Cause.** All claims went into one total, and all viewers were shut out alike.

**Mend.** Sources are hashed into 64 wards, and a tracker tells each viewer its own. A ward that takes over an eighth of what is wanted is shut out first. To discount a source's claims instead would let an office behind one address pass the cap.
A first draft judged wards by what they would take if all were open. One viewer who stands for several that are shut out then passes for a crowd.
A second let one viewer of seven be a crowd, and an independent test found that the cap then flapped and was passed by a quarter. A crowd is now over eight bases, and is let back by degrees.
In three real runs with 12 viewers, 93 to 99% of the cap was then used. Pictures stopped 4, 8 and 13 times, since so few lots are coarse.

**Cost.** One honest viewer in 64 shares the liar's ward. Liars can still take away replays and upper layers.

**Open.** Liars at many addresses [say just what viewers would](../live-viewers-come-first.md#what-stays), and the cap must hold for those.

**Tests.** `TestMadeUpViewersShutNobodyOutOfTheCDN`, `TestAViewerKeepsToTheShareOfTheWardThatItsTrackerNames`, `TestACapIsKeptByAFewViewersWhoEachHaveAWard`; and `TestMadeUpViewersAtManyAddressesShutNobodyOutOfTheCDN`, which is expected to fail.
