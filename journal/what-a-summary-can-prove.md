# What a summary can prove

Independent tests found seven ways to a wrong summary with no doubts. Crashes in a row left 82 to 88%, a missing file 48%, a restored as-is count 28%, and a flipped bit gave 112% at every member. Each time, the clerk had inferred what it could have recorded.

| it inferred | it now records |
| --- | --- |
| that a report was counted, from the time of the last save | the numbers of the reports in each minute |
| that a viewer could forget a report, from having answered it | that the disk has it |
| that a file was sound, from its parsing | a checksum |
| that no file was missing or old, from their number | each one's weight, in another folder |
| that two members agreed, from viewers' time | a rank over the whole minute |

Twelve crashes now leave 8.00 minutes of 8.00.

## Options

**Answering only after the save** would hold every Hello for a second, and newcomers wait for that answer. So the answer goes at once, with the bit that already means "keep your report". In calm running it is never set, since the report before is 7 s old.

**Doubting every crash** is simpler, but a summary is promised to survive one.

**A digest in the ledger** was proposed for old files. It would put a write to the log behind each minute, and members' counts differ until they have compared. A lower bound beside the counts needs neither. It goes with them if the whole folder is restored, which the ledger shows.

**A book for each showing** would need members to agree on when it began. One book for all, cut where half an hour has no file, needs no agreement. Members' counts of a minute differ by which side of its edge a report fell. Taking the larger each time would be biased upwards, so whole minutes tie, and a number that each run draws breaks the tie.

## What still changes a summary

[The last reports, and those lost with the origin](bugs/summary-late.md), now leave doubts. A later replay, or a viewer that was taken to have left, can still add to a summary that has none.
