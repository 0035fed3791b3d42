# base-20: an origin whose line fell well under `upload_mbps` flooded it

**Found by** the check of the promises.

**How it showed.** The default origin had 24 native viewers, and its line fell to 20, 10 and then 5 Mbps, which is still 12 copies of the base. A third of its packets were dropped, and
everyone skipped 4 or 5 segments of 41. With 100 simulated viewers, a line of 5 or 10 Mbps carried almost no whole segment for as long as it lasted.

**Cause.** The origin kept to 85% of its stated upload whatever it heard, so that [liars, or full downlinks](../fault-explorer.md), could not talk it down. Merely taking that floor away was no better in the simulator:
the number of children, their upkeep, the layers on offer and the page's allowance all still went by 60 Mbps, and the seconds of blocks that had been handed over were resent ahead of any new base.

**Mend.** The floor stays, but under a figure that can move (`core/seeder/line.go`), and all of those go by that figure. An overfull line holds up every child, so the figure falls only when,
for 2 s, three or more are held up and no child has had a run of prompt receipts. While most children complain, those who do not are offered more, so that an honest one among liars has something to tell of.

- A line that only queues is cut by 30%. One in which most slices are stuck is cut to four copies of the base, the least that there is, and the origin hangs up on all but three of the stuck children, which ends the resends.
- It rises by a tenth each second while any child finds the line clear.
- A second in which no child is heard is an outage, and no evidence of the line's size.

| tried | result |
| --- | --- |
| Keeping the stuck children | 6 to 14 segments lost in a sudden fall to 10 Mbps or less, against 1 to 8 |
| Charging every resend and handshake to the lower figure | On one seed no block ever left again, so no receipt could raise it |
| Holding back the upper layers at the first three complaints | Better in a fall to 10 Mbps, and worse in one to 5: the queue eased, and hid the fault |
| Not waiting for a child that had lately found the line clear | 89 liars talked the origin down past one honest child, on six seeds of six |

**Tests.** Those in `lab/sim/line_test.go`, for a line that falls, is narrow from the start, and recovers; those in `core/seeder/line_test.go`, for liars and outages; and
`TestThePageAndTheTrackerShareWhatIsLeftOfALineThatHasFallen`.
The real run that showed it now had no skip, and 3.0 layers at 5 Mbps where it had 0.9. Nor did a fall from 60 to 5 at one stroke cost those 24 any. With three first visits a second to the page on that line,
twelve viewers had 269 bases of 732 before, and all 576 after. Those are one run each.

**Cost.** On a narrow line the origin keeps probing, so quality rises and falls. After a flood it takes 40 s to return to 60 Mbps, and until it has, the page and the tracker have less too: 0.8 Mbps at the least.
Liars who hold every place can now bring it down to four copies of the base, where before they could only keep the stream to themselves. An honest child brings it back.

[base-50](base-50.md) has since made the cut shallower and the return quicker.

**Open.** A fall from 60 to 5 Mbps at one stroke, with 90 children, still costs up to 6 segments, once; a fall to 3 Mbps cost 10. By the time that the last child has been heard, the line is owed seconds of resends.
`TestSimulatedFallOfTheOriginsLineToATwelfthCostsNoBase` was expected to fail (see the last paragraph). A quicker verdict needs each connection's own acknowledgements, which the core is not given.

And a child that lies the other way, and says that all is prompt, keeps the flood going as before. Receipts cannot mend that: one liar among honest children on a narrow line
says just what one honest child says among liars on a wide one. The origin guards against the second, which needs no fault to help it.
`TestOneChildThatFalselyFindsTheLineClearCannotKeepAFloodGoing` is expected to fail.

**Later: much of that was the simulator's.** The fall came to cost up to 14 segments. A trace showed the line still full 10 s after the origin had slowed to 1.6 Mbps, and receipts for slices that were 9 s old.
A dismissed child dials again at once, and the model sent the old connection's queue over the new one. The transport discards it. With the model corrected, four seeds lost nothing.
Three guesses came first, and each still lost six segments or more: refusing to resume a connection that has blocks queued, offering nothing to a child whose slices are stuck,
and holding a standing request while a receipt is overdue. The last was kept. With the corrected model, it raised the efficiency on a line that is narrow from the start from 0.18-0.26 to 0.45-0.65 (four seeds).
That line also cost the base because an origin with no child yet took the silence for an outage, and so ignored the jam for 3 s.

**A fall to 15 Mbps, when nobody shares.** Some viewer of 24 skips on 17 seeds of 100 at 47688dc1, and on 15 after the change that rests busy uplinks. The first such viewer skips one to three segments, except in one of the later runs, where it skips five. That was not traced. `TestSimulatedHowOftenAFallOfTheLineThatFeedsEveryoneCostsASegment` holds the rate.
