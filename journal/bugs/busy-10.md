# busy-10: More tests that measured the machine

**Found by** running the suite over and over on cores that other work had filled. In each of these the product did what it should.

| test | cause | now |
| --- | --- | --- |
| `TestAPlayerThatPausesWithinAFragmentGetsNoFurtherChunk` | A player that has run dry gets its segment in a window of 80 ms. On a starved machine, 10 runs of 30 missed it. | A segment that was overdue is followed by another. Any other skip fails. |
