# screen-206: one wrong relay outvoted the origin's time

**Found by** an independent test of the clients.

**How it showed.** Every picture of an embedded player was 5 s early, or 0.6 s late.

**Cause.** The quick start went by one relay. Its reading was then filed under another name, so that relay had two votes.

**Mend.** A tracker must not contradict the relay, and the reading keeps its source's name. A first picture waits up to half a second for a tracker.

**Test.** `TestPreludePlaysNothingByARelaysTimeThatATrackerContradicts`, `TestARelayThatAPageHasAskedHasOneVoteOnTheTime`.
