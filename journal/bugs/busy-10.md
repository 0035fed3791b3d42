# busy-10: More tests that measured the machine

**Found by** running the suite over and over on cores that other work had filled. In each of these the product did what it should.

| test | cause | now |
| --- | --- | --- |
| `TestAPlayerThatPausesWithinAFragmentGetsNoFurtherChunk` | A player that has run dry gets its segment in a window of 80 ms. On a starved machine, 10 runs of 30 missed it. | A segment that was overdue is followed by another. Any other skip fails. |
| `TestTheLoaderFollowsAPauseASeekAndAChangeOfSource` | Its seek can land just before what video.js holds. With no loader too, that leaves under a segment in hand, and `waiting` can come after `seeking` has turned false. The two together were seen only in the one failure. | A wait within the segment that was sought is the seek's. |
| `TestTheDemosGroupOutlivesItsLeader` | If the dead member came back before another was seen to lead, the test read past that line (from reading, after one failure). | It looks in all that was said. |
| `TestGroupsAreReplayedAsTheyWereShownFromAnyPlace` | It expected four layers of segments that a busy tab may have had with fewer (from reading). | It goes back once the last eight had four. |
| those that open a page without waiting for it to load | A script fails if it is run while the page is replaced. One helper slept for a second, and two did not wait (from reading). | They wait for the new page. |
