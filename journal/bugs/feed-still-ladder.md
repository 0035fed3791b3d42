# feed-still-ladder: a lone rendition that begins with a still keeps the still's bitrate (open)

**Found** by an independent test of the operator's tools, once. The ladder was 100 kbps for a match of 2,600. Eight viewers played it all, but the summary's bytes were a third of the control's.

**Cause.** A rendition's own playlist declares no rate, so that of its first three segments is taken. It is the base, whose rate cannot change within a match.

**Rejected.** A least rate for each size of picture would have a broadcast that really is a still, such as radio, planned for at ten times its rate.

**Test,** expected to fail: `TestALoneRenditionThatBeginsWithAStillIsGivenTheMatchsRate`.
