# slow-greeter: a newcomer whose one contact failed it waited up to 5 s to ask again

**Found by** `make rush` and the audit's `rush`, on a busy host: a picture came 4 to 5 s after its viewer's turn.
**It did not recur** in [the runs that traced for it](../runs/the-door-after-stalls.md), so these causes come from reading the code, and are shown only by scripted tests.

**Causes.**

- A newcomer gave its contact 0.7 s and twelve round trips, and took the round trip from the tracker's answer. One that a busy tracker held up for 0.3 s made that 4.3 s.
- A greeter with a narrow download ignored the offer. Even one that had gone, or had said Busy, left the newcomer to wait out that time.
- A hiccup of the host put turns off, and left visits [waiting 2 s inside](frozen-rush.md).

**Mend.** Only two of those trips are through the tracker. For the other ten, a viewer that came at its turn also goes by how quickly its line opened. Such a greeter answers Busy, if the offer came through a tracker.
A newcomer whose first contacts have all refused it, or gone, asks again at once. It does that only once.

**Test.** `TestATrackersOwnDelayIsNotTakenForTheDistanceToAContact`, `TestANewcomerWhoseFirstContactsRefuseItAsksAgainAtOnceButOnlyOnce`, `TestAGreeterThatWillNotAnswerAnOfferSaysSo`.

**Cost.** In 299 runs of the causes `rush`, `crowd`, `nats` and `narrow-download`, little changed. The first picture in `narrow-download/thin-links` came at 7.6 s, from 8.6.
`rush/small-door` missed 12.3% of the base, from 9.5%, on six seeds, but 5.6%, from 6.6%, on 14 fresh ones. What its viewers lost after a first picture rose in both: from 0.04% to 0.64%, and from 1.7% to 2.4%.
