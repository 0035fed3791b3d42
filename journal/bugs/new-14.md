# new-14: an older segment's address outlasted its ticket

**Found by** a review of the documents, which admitted it. **Cause.** The code depended only on the number, and caches were told to keep the answer for four hours.

**Mend.** With tickets, the codes change every five minutes. Each works, and may be cached, until the end of the next five. See [the design](../access-has-a-holder-and-an-end.md).

**Cost.** A CDN fetches what is replayed again in each term. An address can still outlast a ticket by up to ten minutes, for video that its holder could already have saved: one that ended with each ticket could not be cached.

**Test.** `TestAnOlderSegmentsAddressEndsWithTheTicketThatGaveIt`.
