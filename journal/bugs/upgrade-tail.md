# upgrade-tail: a match that ended beside a member of 0.4 lost its last segment

**Found** by `make test-upgrades`, from release 0.4 with seed 2, in 2 runs of 12. Segment 11 was acknowledged and archived, but a member listed the match as 9 to 10.
It fails every time if a later release leads, and the member of 0.4 is upgraded last.

**Cause.** The two releases read one log differently. The later leader goes on taking the video from before `match end`. Release 0.4 ends the match at once,
puts that video in no match, and saves the order without the field that tells the two apart. Once upgraded, that member saw from the archive that it lacked
something, and asked the leader to recall it. But the leader lacked nothing, and so made no entry, for ever. The first guess, that `Match.progress` ranked the two records wrongly, was not the cause.

**Fix.** A member gives such segments to the match before them, as it opens its log, so none is in no match even if every other disk is lost.
And one that has applied the whole log, and still lacks what its archive has, is given the leader's programme by an entry. That mends any such difference,
the seal included, and also in groups that went from 0.4 to 0.5.

**Not chosen.** Ending matches at once while a member runs 0.4: its beacons are the same as those of 0.5, whose groups would have lost their seals too.
The first version of the entry was made again for ever, since a request is decided twice. It now goes by a time.

**What is left.** While it still runs 0.4, a member lists the match as that release does.
If the next match is started before the last one's video has all come, such a member counts that video in the next.

**Tests:** `TestAMemberOfRelease04KeepsTheTailThatALaterLeaderTook`, `TestAMemberThatReadAnOrderAsRelease04DoesIsGivenTheLeadersProgramme`,
and with the real release, `TestAMatchThatEndsBesideRelease04KeepsItsLastSegment`.
