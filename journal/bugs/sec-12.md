# sec-12: a stranger could stall two others' connection, or end their dial

**Found by** the independent review of f5c650e, and the last part by the author of the seal.

**How it showed.** A stranger passed a viewer's Offer on to its parent, and the two then lost their packets for seconds. A neighbour's Offer in the origin's name ended a dial to it.
An unlisted proxy at a carrier's or link-local address was taken for the client, and so made the internet its neighbour.

**Cause.** The last ICE agent to answer an address owned it. Hearsay counted as much as a tracker's word. The port and the transport had different lists of what is private.

**Mended.** Packets go to both the oldest and the newest agent of an address. A handshake through a tracker outranks one through a neighbour. There is one list, `fair.IsPublic`.

**Tests.** `TestAStrangerCannotInterruptTwoOthersConnection`, `TestASecondHandshakeWithAnAddressDoesNotStealIt`, `TestANeighbourCannotEndADialThatItDoesNotCarry`, `TestHearsayDoesNotHoldUpADialThroughATracker`, `TestAnUnlistedProxyThatAddsAHeaderIsNotTakenForANeighbour`.

**Later.** Between two neighbours' words there was still nothing to choose, so one who knew whom a viewer was dialling through another could end that dial, at either end, or hold it up by offering first. An Offer through a neighbour now
has a seal: its maker's signature, for that destination. One without displaces no handshake, and no dial waits for it. Running both handshakes was not chosen, since each end might then keep the one that the other dropped.
See `TestANeighbourCannotEndADialThroughAnother`, `TestAForgedOfferNeitherHoldsUpADialNorEndsAnAnswer` and `TestOfTwoWhoDialAtOnceThroughNeighboursOneAnswers`.

**Last.** A seal did not say when it was made. So a neighbour that once carried an Offer between two could play it again, and end their dial, take the place of their answer, or have a dial wait on it.
Remembering Offers would not do, since a carrier can keep one back, and a time would leave a window as wide as the two clocks' doubt. Now a seal has a serial number, so an older Offer never replaces a later one.
And no dial is given up for an Offer until the far end has shown, in a session that only the dial's own carrier knows, that it is really making one. [The transport](../../docs/developers/transport.md#signals) has the rules.
The lower address does not send its Offer again to whoever brings it the other's: that would tell a past carrier the new session.
See `TestAPastCarrierCannotEndADialWithAnOldOffer`, and `TestNoOrderOfOldOffersKeepsTwoViewersApart`, which draws 600 orders of dials, signals and old Offers.

**Cost.** 100 bytes in such an Offer, which the simulator does not count. When two dial each other at once, or an old Offer is played, the handshake takes up to a round trip more.
