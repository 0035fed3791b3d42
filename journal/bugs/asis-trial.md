# asis-trial: `doctor` said "shared" of what no viewer could share

**Found** by an independent review, and an independent test of the loader. Ranges were refused, or whole files had an ETag with `-gzip`.
Files that were signed in their paths were never shared, with no cause.

**Cause.** The probe asked for one byte, took any error for success, and compared nothing. Files were grouped by their whole folder, and
"too few files" was never reported.

**Fix and cost:** Both viewers ask for the tail as players do, and it must have the whole file's bytes and ETag. That is repeated every 30
s, at the cost of two requests. If every file has its own folder, that is ignored. Too few files are reported after 20 s.

**Tests:** `TestWhatCannotBeSharedIsNamed`, `TestAFaultOfTheCDNIsNamedWhileItLasts`, `TestEveryKindOfStreamIsCarriedAsItIs`.
