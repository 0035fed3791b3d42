# relay-233: idle strangers kept a household's second viewer out of a relay

**Found by** putting back the viewers that share an address in `BenchmarkSiege`.

**Cause.** Each source's first viewer came before any source's second, even if that source had just wasted a place. A hundred addresses that asked for places, and took no video, therefore took turns at them for ever.

**Mend.** Such a source waits behind a household's worth of each other's viewers. **Test.** `TestAHouseholdGoesBeforeSourcesThatWasteTheirPlaces`.
