# summary-showings: As-is summaries were deleted, restored with no doubts, and hid those of matches

**Found** by an independent test of the operator's tools.

**Cause.** They had a keeping of their own: one file for the channel, with the current broadcast's tag, which the dashboard saved and members swapped. Whichever kind of stream came last took `--match`.

**Fix.** They are minutes on the clerk's shelf, under the broadcast, so they are saved, checked, copied and doubted by the same code as matches. See [the decision](../what-a-summary-can-prove.md). `--match` means a match if there is one of that number, and `--showing` a showing. Release 0.5's file is read as it is.

A viewer was also counted in each rendition for 20 s after it had left that, and so was `doctor`. The summary now counts those who are still reporting and have been handed a file, and takes a peak only if it lasts 4 s. The dashboard's audience is as before.

**Cost.** A file for each minute. The dashboard's total is up to a second behind. A showing has doubts if the origin is stopped within 20 s of its last file.

**Tests:** `showings_test.go`.
