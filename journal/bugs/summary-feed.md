# summary-feed: A feed's outage counted as time with a picture

**Found** by an independent test of viewers: with the encoder dead for 48 s of 136, they "had a picture for 100% of the time". A test of the core found that a feed 18 s behind gave the end of one match to the next.

**Cause.** A viewer cannot tell an outage from the time between matches, and reports neither. And a match was taken to be on screen a delay after its start, without the feed's lag.

**Fix.** The clerk knows when video was due. It counts the part of a report that the viewer did not account for, and that lay in a match with no video, as dark. With no programme, that counts only once the feed returns.

The first version counted a playlist's own delay as dark, and said 58% of a faultless match, as an independent test of the feed found. A match's lag is known only with its first segment, so held time is now kept by the second, and cut again then.

Held time was at first only in memory, so a restart lost it. It now has minutes of its own, which are saved, checked and copied like any other, and are judged each time that the match is summed up.
Moving it into the match's minutes would have needed one write to two files.

**Cost.** A small file for each minute of such a wait. With no programme, only the first three hours of a stop are held.

**Tests:** `stalls_test.go`.
