# base-92: a client on the origin's own side of a narrow line let the page flood it

**Found by** an independent tester of the mend to [base-50](base-50.md), which caused it.

**How it showed.** An origin's line fell to 5 Mbps, and two first visits a second came over it. One client on its own machine fetched the player again and again. Eight viewers skipped 43% of their segments, where before that mend they skipped none.

**Cause.** The port took every acknowledgement for proof of the line, even of bytes that never crossed it.

**Mend** (`network/httpd/trial.go`). Only a public address counts, and not the origin's own, or one in its IPv6 network. With public addresses for the crowd, the viewers skipped 160 segments before, and none in two runs after.
base-50's case still had no 503 in 45 visits, against 13 before that mend, though one visit took 18 s on a busy machine.

**Tests.** `TestWhatANeighbourTakesSaysNothingOfTheLine`, which fails without it, and `TestOnlyAPublicAddressOnAnotherNetworkIsBeyondTheLine`.
`TestWhatIsDeliveredRaisesADoubtedUpload` now marks its visitor as beyond the line, since loopback is not.

**Cost.** Where visitors have private addresses, the port never rises past what the children say, once it has fallen.

**Open.** An independent tester showed two more ways on the real programs, with the same line and crowd. Neither cost a segment before the mend to base-50. Each has a test that is expected to fail.

- A neighbour with another public IPv4 address downloads all the time. The viewers skipped 208 of 456. Leaving out the origin's own /24 brought that to none, but no rule about addresses can tell every neighbour, so it was not kept.
  By the code, a stranger who acknowledges what it has not had can do the same, though a try at that cost nothing. `TestANeighbourWithAPublicIPv4AddressCannotRaiseTheUpload`.
- Everyone comes by a proxy that is not listed, and sends no header. It takes each reply at once, so the port is never slowed. The viewers skipped 192 of 455, and 203 of 472. `TestAProxyThatIsNotListedDoesNotKeepTheUploadUp`.
