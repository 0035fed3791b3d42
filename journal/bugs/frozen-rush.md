# frozen-rush: the door was slow to recover from a stall, and could collapse

**Found by** `make stalls`. Counters at the door, and a trace of every 256th browser of the crowd, showed five causes.

| cause | mend |
| --- | --- |
| For many seconds after a stall, visits waited 2 s inside, and they give up at 2.5. Late turns were booked to wait 1 s, and those that were put off twice came on top of the rest. | A late turn by UDP is booked for when the backlog ends. While a lane ahead runs late, or a turn is long overdue, it only fills a gap. Visits now wait about 0.25 s. |
| The door took its wait for upload for a want of CPU. Its estimate fell from 3 cores to 0.2, for 7 s or more. | A wait while the upload is overdrawn is no measure of the CPU. |
| One child that came back with a backlog cut the door to half of the upload for 4 s, and the rest stood idle. | The seeder keeps at most three copies for each child. |
| A viewer waited 0.3 s and two round trips for an answer to its reservation, before it took its turn as told. After a slow knock that was up to 4 s, and it calls again after 0.7. Each call tried a socket, and booked another turn. **This was the collapse.** | That wait is 0.6 s at most, and a round trip counts as 0.4 s at most. In the page too. |
| A native viewer stopped listening to a knock after 0.9 s. After one in vain, no viewer reserved for 3.5 s. | It listens for 1.8 s, and reserves after every refusal. |

**Still open.** One run of `make rush` collapsed on a host that took much of its CPU.

**Test.** `TestStallsInARowLeaveLittleWaitingInside`, `TestAWaitForUploadIsNotTakenForAShortageOfCPU`, `TestHalfOfTheUploadIsKeptFromVisitorsJustAfterAnOutage`,
`TestAViewerIsToldItsTurnBeforeItWouldCallAgainHoweverSlowTheKnock`, `TestAnAnswerThatIsOverASecondLateIsHeard`, `TestAViewerWhoseKnockWasInVainAsksAgainWhenItIsNextRefused`. The page's two limits have none of their own.

**Cost.** More are put off twice after a second stall: 3,248 against 2,060 of 29,000, in the door's own model. A native viewer whose UDP stops working during a call tries a socket 0.9 s later.
In 181 runs of the causes `rush`, `restart` and `group`, nothing changed beyond chance. [The runs](../runs/the-door-after-stalls.md) have the gains, and what failed.
