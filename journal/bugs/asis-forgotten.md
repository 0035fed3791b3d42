# asis-forgotten: a difference between viewers was forgotten

**Found** by an independent test of the loader. Sharing went on if the next file was listed with the odd one, or the origin was down.

**Cause.** Only the last file of a reading had its error noted, and the encoder told the origin for just 10 s. Besides, the origin could
date a difference a minute early, and lost it with its disk; a second fetch that agreed cleared the first; and a variant that was only
longer passed for a file being written.

**Fix and cost:** Each file is noted by itself. Every encoder keeps the verdict on its disk, and tells the origin how long it has left;
the origin tells the standbys. Copies that differ are not fetched again. Sharing resumes up to 10 s later, and a file that is rewritten in
place between the two fetches counts as a difference. It is still lost if the origin never hears of it, and the encoder loses its folder
too.

**Tests:** `TestADifferenceIsNeverForgottenEarly`, `TestAVariantThatIsOnlyLongerIsADifference`,
`TestOneEncodersWordOfADifferenceOutweighsAnothersForTenMinutes`.
