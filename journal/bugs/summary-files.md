# summary-files: A damaged, missing or old file changed a summary with no doubts

**Found** by an independent test of the operator's tools. One flipped bit was copied to every member. A missing minute left 48%. Members differed by up to 8% in `bytes_saved`. Deleting old video left its counts unreadable.

**Cause.** The files had no checksum, and were only counted. Members compared nothing but viewers' time. The list of matches was kept only with the video.

**Fix.** Each file has a checksum, and `summaries.seen/` notes what each weighed. Members rank all of a minute, so they end with the same. The counts have a copy of the catalogue. See [the decision](../what-a-summary-can-prove.md).

**Cost.** One small file is written, and not synced, with each save. Files of earlier releases stay unchecked.

**Tests:** `TestAMatchIsDoubtedWhateverItsFilesLose`, `TestMembersThatPricedAMinuteDifferentlyEndWithTheSame`, `TestASummaryOutlivesItsVideo`.
