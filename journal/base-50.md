# base-50: the origin slowed down too far, and for too long

**Found by** an independent tester of the mend to [base-20](base-20.md), which caused it.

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

**Checked** on the real programs at 9ea6e60, by an independent tester. One dip of 4 s cost nothing, nor did three that were 6 s apart. With one viewer who overstated its upload, which lowers what the children seem to lack,
two of 21 skipped a segment in one run of two. A line that fell to 1 Mbps cost each viewer 23 or 24 segments in 40 s, much as before this mend (base-20). Once it was back at 5, none was missed, and after a fall to 0.3 only one.

## The page has evidence of its own

That left three children with full downloads, or who said so, able to hold the page to 0.8 Mbps. Most first visits got 503, and only a newcomer can show that the line is clear.

**Mend** (`network/httpd/trial.go`). A line carries at least what the page's visitors have acknowledged. So the children's word now sets only the least that the public port may send.
The port keeps its rate while its connections drain. When they fall behind, it keeps to half of what was delivered. It doubles each 0.4 s in which they keep up, and rests for 4 s once they do not.
Visitors are let in by the last rate that was borne out, and not by the one on trial. Nothing changes while the origin keeps to its stated upload.

| real programs, an origin of 60 Mbps | before | after |
| --- | --- | --- |
| Three children of 300 kbit/s, and a first visit each second for 45 s; one run | 10 got 503, and the slowest took 12 s | none did, and the slowest took 0.2 s |
| base-20's case: 12 viewers, a fall to 5 Mbps, and three visits a second; eight runs | a segment skipped in one run | one in one run, and two in another |
| Pages loaded in 70 s of that; seven runs | 21 to 26 | 25 to 28 |

With visitors who could each take only 5 Mbps, 14 of 70 got 503 before, and none after. A crowd that came 15 s after a fall to 3 Mbps, or to 5 with a buffer of a second, cost no skip in two runs of each, before or after.
With a round trip of 150 ms, 15 of 70 got 503 before, and **4 still did**, probably because a lone connection's slow start looks like a narrow line. A crowd on a line of 5 Mbps then cost no skip in two runs, where one of two had skips before.
An independent tester found no gain for visitors who are 300 ms or more away: 13 of 45 got 503, with the mend or without.

**Tests.** `TestChildrenWhoFindTheLineFullCannotKeepNewcomersFromThePage` and `TestWhatIsDeliveredRaisesADoubtedUpload` fail without it. Those in `httpd/trial_test.go` hold what it may take of a narrow line.

**Cost.** On a line that really is narrow, a crowd at the page overfills it for under a second in five. Only visitors with public addresses can raise the rate, and [some of those can do so falsely](base-92.md).
A slow visitor who is alone can bring the port down to the least, and others then wait up to 6 s for it to rise.

**Open.** The seeder still slows down for such children, until a healthy one is in: `TestAFewChildrenWithFullDownloadsCannotLowerTheUploadAtAll` is expected to fail. With no other viewer or visitor, their receipts are all that it has, and those are the very ones of a narrow line.
A proxy takes a reply at once, and only Linux says what was delivered. So once a request has come by a proxy, or on another system, the page still goes by the children alone.
That lasts 20 s in each 140, and liars can prolong it with a few prompt receipts. In the simulator the 4 s dip can still cost a segment.
