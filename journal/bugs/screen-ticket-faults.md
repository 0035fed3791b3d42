# screen-ticket-faults: a paywall's hiccup turned the fallback off, and a refusal of a relay's HLS was blamed on the internet

**Found** by an independent test of the clients.

**Cause.** Only the mesh's picture cleared the memory of a missing ticket. Every failure to start a relay's HLS had one message.

**Fix.** A ticket from the site clears it too. A failure to get the address is `no_ticket`, in the site's words, and the button stays.

**Tests:** `TestTheFallbackPlaysOnceASiteThatFailedHasGivenATicket`, `TestABrowserWithNoMediaSourceIsToldOfItsTicket`.
