# lim-29: sharing went on after a move to mobile data

**Found by** a review of the documents. **Cause.** Safari and Firefox do not name the network, and need not go offline between two.

**Mend.** A connection dies with its network. So on such a phone, consent lasts only while each new connection overlaps one that is still heard. Watching the public address would need a STUN server, and by default there is none.

**Cost.** A phone that loses all its neighbours at once must agree again. It can share for up to about 4 s on the new network.

**Test.** `TestAPhoneThatDoesNotNameItsNetworkStopsSharingWhenItMoves`, in Chromium with its connections cut by a script. No real phone was tried.
