# relay-209: an expired ticket opened the next match

**Found by** an independent test of relays and caches.

**How it showed.** It fetched 30 of 30 bases.

**Cause.** Passes covered numbers, and a pause uses none.

**Mend.** Live passes cover time. A new secret for each match was weighed first, but leaves a pause within a match open, and sends the whole audience for passes at once. A viewer with no mesh now renews its passes during a pause too, about once for each ticket.

**Test.** `TestOnlyTheHolderOfAGoodTicketGetsVideo`.
