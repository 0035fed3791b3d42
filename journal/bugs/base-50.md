# base-50: the origin slowed down too far, and for too long

**Found by** a model's independent test of the mend to [base-20](base-20.md), which caused it.

**How it showed.** On the real programs, with an origin of 60 Mbps:

| case | before base-20 | with it | now |
| --- | --- | --- | --- |
| 20 viewers share nothing, and the line dips to 5 Mbps for 4 s | no skip | each missed 6 to 22 segments | no skip |
| The only three viewers have 300 kbit/s downloads, and 20 others come | all 20 play in 7 s | in 32 s | in 5 s |
| Those three go, and the feed pauses for 45 s | a first visit takes 0.1 s | eight of ten get 503, and two take 25 s | 0.1 s |

Those are one run each. A dip to 10 Mbps for 3 s cost as much, and now costs nothing. Sixteen viewers who shared lost nothing to the dip.

**Cause.** A flood cut the origin to four copies of the base, whatever its children needed, and it regained only a tenth each second. It regained nothing in a pause, and
the page's allowance was reckoned only when a segment was announced.

**Mend** (`core/seeder/line.go`).

- For the first delay of a jam, it is not cut below one and a half times what the children lack for the base, and upper layers leave room for that.
- While most children find the line clear, it gains a half each 0.4 s. A leap that fills the line is taken back, and it then rises slowly past that figure.
- It also rises in a pause, and the page's allowance follows.
- A cut that has cleared the line for nobody in 20 s is undone for two minutes, or until a child finds it clear.

**Tests.** `TestSimulatedOriginThatFeedsEveryoneIsNotCutBelowTheirBase`, `TestALineThatIsClearAgainIsSoonUsedInFull`, `TestAFewChildrenWithFullDownloadsDoNotHoldTheOriginDown`,
`TestAnOriginRecoversInAPause` and `TestThePagesShareFollowsTheLineWhileThereIsNoFeed`. Each fails without the mend. base-20's real runs still have no skip.

**Cost.** A line that cannot carry what the children lack is flooded for a delay longer. One that cannot carry even four copies of the base is flooded for two minutes at a time.
A few liars can claim to lack the base, but that gains them less than saying that the line is clear.

**Open.** If all of the origin's children have full downloads, or say so, and there are three or more, it still slows down, and most first visits to the page get 503. That lasts 20 s in each 140, or until a healthy viewer is in.
By the code, liars can prolong it with a few prompt receipts. Their receipts are those of a narrow line, so a mend needs other evidence.
`TestAFewChildrenWithFullDownloadsCannotLowerTheUploadAtAll` is expected to fail. In the simulator the 4 s dip can still cost a segment.

**Checked** on the real programs at 9ea6e60, by an independent model. One dip of 4 s cost nothing, nor did three that were 6 s apart. With one viewer who overstated its upload, which lowers what the children seem to lack,
two of 21 skipped a segment in one run of two. A line that fell to 1 Mbps cost each viewer 23 or 24 segments in 40 s, much as before this mend (base-20). Once it was back at 5, none was missed, and after a fall to 0.3 only one.

**Tried, and taken out.** 1f5cfe2 let the page use as much of the line as its visitors acknowledged. With three narrow children, 503s fell from 10 to 13 in 45 visits to none, though not from 300 ms away, behind a proxy, or off Linux.
But it could cost everyone nearly half of the base: [base-92](base-92.md). A visitor who gets a 503 is now at least [let in later](base-90.md).
