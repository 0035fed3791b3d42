# base-30: a viewer whose address changed lost the picture for up to 20 s

**Found by** a model's independent test of the promises.

**How it showed.** Routers were given new public addresses, with no time off line. Of 24 native viewers behind them, 8 skipped up to 8 segments. With no router, and the computer's own address changed, 7 of 12 skipped up to 3.

**Causes.** A STUN server's answer, or its silence, was trusted for 20 s, so every offer named the old address. And a socket to a tracker from an address that has gone fails only by its ping, which took up to 8 s.

**Mend.** An offer or answer still goes at once with what is known. If that is over a second old the node asks again, and sends any new address after it. A socket that has been silent for 1.5 s is closed when it is next
used, if the computer no longer has its address. In the same cases, none of 12 and none of 24 skipped.

**Tests.** `TestAnOfferNamesTheRoutersNewAddress`, `TestASocketEndsWithTheAddressThatItIsFrom`.

**Cost, and limits.** A native node asks STUN for each handshake, as a browser does, but at most once a second. On Windows, or behind a router that drops the old socket's packets in silence, that socket still lasts until its ping fails. Browsers were not tried.
