# relay-52: a relay put a viewer out for another whose own download was a little too slow

**Found by** `TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadIsTooSlow`, which failed after the mend to [base-2](base-2.md).

**How it showed.** A relay with upload to spare had two viewers. The first's download was four fifths of the base. When the second's dipped for 5 s, the relay took its own link for full, and queued the second for a minute.

**Cause.** It trusts a strain of two or three only if those whom it would keep had their last base on time ([K28](K28.md)). But a viewer whose download is nearly enough does, for as long as what it has in hand lasts.
The mend to base-2 only moved the test's viewer by a second or two. The bug was as common before it: with downloads of 0.85 to 0.95 of the base, 69 runs of 120 then, and 69 after.

**Mend.** A base does not speak for a child that was slow to get it while another kept up. A full link slows them all. None of those 120 runs now loses a place.

**Cost, and limits.** None was found: in 270 runs on links that really were too small, for two to four viewers, the first viewers skipped exactly as much as before.
Two viewers whose own links sag at the same time still look like a full link.

**Later.** On real links, an independent model still saw it in 2 runs of 10 (4 of 5 before the mend), when the first's line had narrowed only 12 s earlier. Being outrun counted only once that base was due.
It now counts at once, and none of 8 runs lost a place. On a link that really was too small, the first two viewers still skipped nothing (3 runs). The test is `TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadHasJustBecomeTooSlow`.

**Tests.** The one above, unchanged, and `TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadIsOnlyALittleTooSlow`.
