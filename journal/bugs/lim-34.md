# lim-34: viewers who shared an address lost their places at a full relay (partly open)

**Found by** a review of the documents. **Cause.** Each source's first viewer came before any source's second, even one who was watching.

**Mend.** A source keeps the places that it has, up to four or a sixteenth of them, and at most half. **Cost.** Strangers who come first can hold a relay with 16 addresses or fewer, where they needed one for each place ([K42](K42.md)).

**Open.** An office with more than that sends just what one stranger with many names does. By seniority alone, one machine could hold a whole relay.

**Tests.** `TestViewersWhoShareAnAddressKeepTheirPlacesWhenACrowdComes`; and `TestAnOfficeThatHasFilledARelayKeepsItsPlaces`, which is expected to fail on the requests of `TestOneSourceCannotHoldEveryPlace`.
