# relay-222: a relay that woke from a freeze could end the next match

**Found by** `TestEveryRouteOfAStaleRelayGivesTheCurrentAnswerOrRefuses`, in some runs. A cache was given the last match's ended playlist.

**Cause**, by reading. The relay's state still said "paused" from before the freeze, which counted as being in touch. And the first manifest of the next match, however old, lifted the doubt on an ended playlist.

**Fix.** A pause counts only until the time that was signed. An ended playlist is doubted for as long as it is the one on offer.

It failed 21 of 40 runs before the fix, and none of 40 after.
