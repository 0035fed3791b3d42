# relay-35: when one server behind a relay's name lost its power, its viewers went dark

**Found by** a model's independent test of the promises.

**How it showed.** A name had two addresses, and the first fell silent. Eight viewers of eight skipped 9 to 13 segments, and newcomers waited 20 s, though the second had room.

**Cause.** Go's dialer gives the first of two addresses 15 s. A viewer gives a relay 2 s, and then began again at the same address.

**Mend.** A native node calls each address of a name 250 ms after the last, and takes the first to answer. A frozen server's system still answers, so when a socket is given up after 1.5 s of silence,
the next call begins at another address. The same case now has no skip, with the addresses in a fixed order or shuffled.

**Tests.** `TestAServerWithNoPowerKeepsNobodyFromAnotherOfItsName`, `TestAFrozenServerIsNotCalledAgainBeforeAnotherOfItsName`.

**Cost, and limits.** On a path of over 250 ms, a name with several addresses draws a second call, which is dropped. A queued viewer may go from one server to another, and so lose its turn, as it did if the addresses were shuffled. A browser dials for itself, and was not tried.
