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

## The backlog, hop by hop

Nine of the explorer's failures were followed from the origin's return to the deadline. The first child was back after 0.2 to 0.7 s on the plain wire, and 0.5 to 2.4 s on WebRTC.
Its first block came 0.1 to 0.7 s later, the longest where handshakes filled the origin's uplink. Given upload to spare, a base then reached everyone in under a second. These delays were the product's:

| cause | mend | test |
| --- | --- | --- |
| A child that came back was sent only the newest manifest, and so began with the segment that could best wait. The rest took a round trip. | It is sent them all. | `TestAChildThatComesBackIsSentEveryManifestOfTheBacklog` |
| Every base got its first copy before the oldest got a second, and that waited for word of a need. | Copies go by the square of the time left. | `TestABaseOfTheBacklogGetsMoreCopiesTheSoonerItIsDue` |
| The origin spent 0.3 s on a base that no child had time to pass on, and owed all of it to the first who came. | With under 0.7 s to go it makes way, and no backlog is owed to a child that has only just come. | `TestABaseThatHasNoTimeToSpreadMakesWayForTheNext` |
| Each offer had an advert to itself, which took up to a quarter of the upload. | A round's offers share one. | `TestOffersOfABacklogShareTheirAdverts` |
| A rare block ranks higher while young, and in a backlog all are rare. So viewers put the oldest base last. | Age comes first, and no other layer is asked for. | `TestInABacklogTheBaseThatIsDueFirstComesFirstThoughAllAreRare` |

A viewer also goes back for a segment that is up to 0.65 of the delay old, where it was 0.55. `TestAfterAnOutageTheBaseIsAskedForAsSoonAsItIsOffered` offered four blocks of a base that has three, and now offers the three.

| simulated, on seeds that were not tuned on | before | after |
| --- | --- | --- |
| `short-delay-outage`, seeds 21 to 24: viewers under 99% | 1, 93, 2, 38 | 0, 2, 0, 0 |
| the 295 trials with an outage among 600 from 7,500,001: those that fail | 25 | 23 |
| their mean efficiency, from a cover of 1.40 | 0.883 | 0.883 |

The first still loses everyone the segment with a second to go. The second is within chance. The 37 scenarios that were tuned on, under three new seeds each, fail 91 times where they failed 101, with about as many segments missed.
The gain is where the cover is over about 4, and downloads are wide. Otherwise the links are full from the first block on, and the order only decides which segment is lost.

At first none of a backlog was owed, and these figures are from then. That let liars take it, which is [sec-61](sec-61.md).
The first three seeds of `short-delay-outage` now pass, so its test runs eight, of which two fail.

| also tried, each at random in over 1,000 runs | result |
| --- | --- |
| adverts at once, with a fifth of the upload; one request fewer to a parent; first copies to the fastest; no change of parents meanwhile | no gain |
| passing over a base that the download cannot finish; fewer referrals to a restarted origin; no other layer from the origin | too little to tell from chance |
| one more open request; leaving more of the backlog | worse |
| dialling the origin eight times a second | perhaps a tenth fewer segments missed. Not kept: what it would cost browsers and lone trackers through a long outage was not measured |

**No proof.** The round trips of a connection rule out only a segment with under about a second left. Most of the failures lose some with 2 to 6 s, so that bound excuses none of those.

**Open.** A segment with about a second left. A socket, a handshake, a subscription and two requests take twelve round trips, or 0.85 s at 70 ms, before the first block reaches the first child. With 2 to 3 s left it
depends on luck and the cover. Staggering the children's redials helped large audiences and hurt small ones as much. Ranking a rare block of the base by its age gained nothing over 400 trials.
`TestSimulatedShortOutageAtAShortDelayCostsNoBase` is expected to fail.
