# mesh-grudges: a viewer never forgave its site

**Found** by a review of the code. Each absence from a site doubled the next, as did each finding that its line was full, and neither count ever fell.
Four bad moments in a day made the next absence last up to 32 minutes.

**Fix.** One doubling is forgotten for each five minutes after the last wait has ended.

**Test:** `TestAbsencesLongAgoAreNotHeldAgainstASite`.
