# ops-12: the guide let the last broadcast's encoder fix the next one's ladder

**Found by** a model's independent test of the operator's tools.

**How it showed.** To change the rates under a name of one's own, the guide stopped only the origin, and ran another by hand. The encoder fed that at once, at the old rates, which were then the new broadcast's for good.

**Cause.** The origin that only makes the link opened the usual ingest, and the encoder had not read its new settings.

**Mend.** The guide stops the encoder too, and gives that origin an ingest that no encoder knows. An origin cannot tell an old encoder's choice from a new one's, so one on another machine must still be restarted by hand.

**Test.** `TestTheGuidesWayToNameABroadcastLetsNoOldEncoderFeedIt` runs the guide's command.
