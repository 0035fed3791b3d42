# sec-2: one computer ended the broadcast with 87 kbit/s of Offers

**Found by** the independent review of f5c650e.

**How it showed.** Eight connections to the origin each kept 16 Offers, in made-up names, under 3 s old. Every viewer was told Busy, and once the origin's children had left nobody had a picture.

**Cause.** All handshakes shared 128 places, counted for each neighbour and not each source, and an Offer in a new session renewed its place. One source's burst through a tracker could fill them too.

**Mended.** Offers that trackers bring, and have already shared by source, have places and a rate apart from those that neighbours bring. The first kind always gets a place, the oldest giving way,
and the origin has enough that one source cannot bring that about within 3 s. The second is shared by the neighbours' sources, as are connections, Resumes and the signals that draw a reply (`transport/places.go`).

**Tests.** `TestAFewNeighboursCannotKeepEveryOfferFromBeingAnswered`, and those after it in `transport/strangers_test.go`. With real processes under the same attack, viewers now play every segment.

**Cost.** A viewer or a relay answers 10 Offers a second of each kind, where it answered 50 in all, after a burst of 128 to 256. A tracker passes it 8 signals a second, where it passed 40: at more than the viewer answers, one source would use up the answers for all (`TestOneSourcesOffersThroughATrackerLeaveAViewerAnswersForAnothers`).
