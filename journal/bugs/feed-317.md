# feed-317: an overloaded encoder sent timed data out of order

**Found by** a siege of the servers on full cores.

**How it showed.** A viewer was given tags 98, 96 and 97.

**Cause.** The oldest second of the backlog was dropped, and its events were given to the newest frame, after those of the second between.

**Mend.** They go with the next frame that is not dropped.

**Test.** `TestTimedDataStaysInOrderWhenFramesAreDropped`.

**Cost.** Each frame passes through one more channel.
