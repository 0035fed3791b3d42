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

## The backlog, traced

Seven trials were followed block by block. In each, the origin was back for a second or two before its children were, and the mesh then brought every segment of the backlog on together, so the oldest fell due at about four fifths.

- The origin sent whichever block had the fewest copies, however young. Of a backlog it now sends the base that is due first (`TestOfTheBasesThatWereOfferedTheOneThatIsDueFirstLeavesFirst`).
  Doing so at all times let false needs of old blocks keep young ones from the honest.
- It took offers that were still open for declined, and so offered each block fourteen times in a quarter of a second (`TestOffersThatHaveHadNoTimeToBeTakenAreNotThoughtDeclined`).
- Each hop waited for a round. Rounds now come every 15 ms until the backlog's base is in (`TestAfterAnOutageTheBaseIsAskedForAsSoonAsItIsOffered`). That is only if no parent had the stream either:
  haste after a stall of the viewer's own links seemed to cost it the base.
- A child that was refused dialled again after 500 ms, and now does after 250 (`TestAnOriginThatRefusesIsDialledFourTimesASecond`).
- The simulator took up to 500 ms to say that an offer had died with its socket. The real transport says so at once, and now the simulator does (`TestAnOfferFailsAsSoonAsItsSocketIsFoundDead`).

On 89 scenarios that had failed so, each under three other seeds, 192 runs fail where 220 did, and a quarter fewer viewers are under 99%. About a third of the latter gain is the simulator's correction.
On 600 fresh trials from 6,900,001, 52 fail where 57 did, which is within chance. At 1,000 viewers `rtc-cup-final`, `rtc-tight` and `hostile` are as efficient as before (simulated, seed 11).
**The cost** is more requests for a few seconds after an outage, and twice the dials while the origin is down.

| also tried on those | result |
| --- | --- |
| leaving no segment, however late | worse; leaving more was no better |
| passing over a base that the download, or the supply, could not finish | no gain |
| viewers rank the backlog by age; the origin offers it by age; more adverts; more open requests | no gain beyond chance |
| no upper layer for a delay | no gain beyond chance, and 0.008 of efficiency lost |
| waiting for a missing base until 30 ms before it is due | a twelfth fewer viewers under 99%, but a real player could not show it in time |

**Open.** A segment with about a second left. A socket, a handshake, a subscription and two requests take twelve round trips, or 0.85 s at 70 ms, before the first block reaches the first child. With 2 to 3 s left it
depends on luck and the cover. Staggering the children's redials helped large audiences and hurt small ones as much. Ranking a rare block of the base by its age gained nothing over 400 trials.
`TestSimulatedShortOutageAtAShortDelayCostsNoBase` is expected to fail.
