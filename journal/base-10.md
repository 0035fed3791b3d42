# base-10: The base after an outage, or a mass departure (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** With a delay of 4 s, an origin that is away for 3 s costs nearly everyone two segments (K23). After a long outage, segments with over 5 s to go were lost too.
When 99% vanished at once, the rest skipped several (K24). Of 52 random trials that missed the base, 28 needed an outage to do so.

**Causes, and mends.**

- From a cover of 1.53, everyone went back for the whole backlog. Each segment was then abandoned at four fifths, which made the next one late. Now the age past which a segment is left rises with the cover, up to 6. A viewer whose parents hold the segment still goes back for it.
- After the departure, the tracker named only the dead. Now a quarter of the contacts of a viewer that has lost its parents are others who have just said the same. A newcomer's are as they were.
- A block that had been offered only to the vanished ranked behind younger ones, and never left the origin. It now comes first once anyone needs it
  (`TestABaseThatOnlyTheVanishedWereOfferedComesFirstOnceAnyoneNeedsIt`). And a viewer that has lost its parents no longer fills their places with children who are silent too (`TestAViewerThatHasLostItsParentsAsksNoSilentChildToBeOne`).
- The simulator tried to resume a connection to an origin that had crashed, and waited 1.5 s. The real transport does so only if the goodbye was returned, and now the simulator does likewise.

**Tests.** `TestSimulatedBacklogAfterALongOutageCostsNoLaterBase`, `TestSimulatedFewWhoOutstayTheRestKeepTheBase`, `TestTheStrandedMeetEachOtherWhenNobodyElseIsLeft`, `TestAnUnansweredGoodbyeIsFollowedByANewHandshake`.

**Cost.** At a cover under 6, a segment with under about 3 s to go when the stream returns is not tried for. Liars who say that they are stranded can take that quarter.

**Open.** A segment with about a second left. A socket, a handshake, a subscription and two requests take twelve round trips, or 0.85 s at 70 ms, before the first block reaches the first child. With 2 to 3 s left it
depends on luck and the cover. Staggering the children's redials helped large audiences and hurt small ones as much. Ranking a rare block of the base by its age gained nothing over 400 trials.
`TestSimulatedShortOutageAtAShortDelayCostsNoBase` is expected to fail.
