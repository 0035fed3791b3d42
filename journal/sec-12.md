# sec-12: a stranger could stall two others' connection, or end their dial (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** A stranger passed a viewer's Offer on to its parent, and the two then lost their packets for seconds. A neighbour's Offer in the origin's name ended a dial to it.
An unlisted proxy at a carrier's or link-local address was taken for the client, and so made the internet its neighbour.

**Cause.** The last ICE agent to answer an address owned it. Hearsay counted as much as a tracker's word. The port and the transport had different lists of what is private.

**Mended.** Packets go to both the oldest and the newest agent of an address. A handshake through a tracker outranks one through a neighbour. There is one list, `fair.IsPublic`.

**Tests.** `TestAStrangerCannotInterruptTwoOthersConnection`, `TestASecondHandshakeWithAnAddressDoesNotStealIt`, `TestANeighbourCannotEndADialThatItDoesNotCarry`, `TestHearsayDoesNotHoldUpADialThroughATracker`, `TestAnUnlistedProxyThatAddsAHeaderIsNotTakenForANeighbour`.

**Later.** Between two neighbours' words there was still nothing to choose, so one who knew whom a viewer was dialling through another could end that dial, at either end, or hold it up by offering first. An Offer through a neighbour now
has a seal: its maker's signature, for that destination. One without displaces no handshake, and no dial waits for it. Running both handshakes was not chosen, since each end might then keep the one that the other dropped.
See `TestANeighbourCannotEndADialThroughAnother`, `TestAForgedOfferNeitherHoldsUpADialNorEndsAnAnswer` and `TestOfTwoWhoDialAtOnceThroughNeighboursOneAnswers`.

**Cost.** 96 bytes in such an Offer, which the simulator does not count.

**Open.** A seal does not say when it was made. So a neighbour that once carried an Offer between two can play it again while they dial each other through neighbours, and end or hold up that dial:
`TestAPastCarrierCannotEndADialWithAnOldOffer`. Remembering Offers would not do, since a carrier can keep one back, and a time would need the two ends to agree on it. Neither was tried. A dial through a tracker is safe.
