# sec-12: a stranger could stall two others' connection, or end a dial to the origin (partly open)

**How it showed.** A stranger passed a viewer's Offer on to its parent, and the two then lost their packets for seconds. A neighbour's Offer in the origin's name ended a dial to it.
An unlisted proxy at a carrier's or link-local address was taken for the client, and so made the internet its neighbour.

**Cause.** The last ICE agent to answer an address owned it. Hearsay counted as much as a tracker's word. The port and the transport had different lists of what is private.

**Mended.** Packets go to both the oldest and the newest agent of an address. A handshake through a tracker outranks one through a neighbour. There is one list, `fair.IsPublic`.

**Tests.** `TestAStrangerCannotInterruptTwoOthersConnection`, `TestASecondHandshakeWithAnAddressDoesNotStealIt`, `TestANeighbourCannotEndADialThatItDoesNotCarry`, `TestHearsayDoesNotHoldUpADialThroughATracker`, `TestAnUnlistedProxyThatAddsAHeaderIsNotTakenForANeighbour`.

**Open.** Between two neighbours' words there is still nothing to choose, so one who knows whom a viewer is dialling through another can end that dial: `TestANeighbourCannotEndADialThroughAnother`.
Nothing was built. Ignoring such an Offer would stall two who really dial each other at once. The cure is to sign Offers, or to run both handshakes until one is proved.
