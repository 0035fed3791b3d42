# num-16: a pause and two lost disks reused a number

**Found by** the publisher's randomised test against a model.

**How it showed.** In the model, at seed 31,957: an old disk was restored, a later one was lost, and the only witness then was a standby's old receipt.

**Cause.** A pause leaves numbers unused, so a segment from after it had a lower ceiling than one from before. The first recovery jumped by the
earlier, which put the numbers beyond what the later segment bounds. The second recovery knew only of that one.

**Mend.** Every manifest and receipt, and the disk's record, says when the broadcast began. The ceiling is reckoned from that, so it is the same
whoever is the witness. The rule that chose among witnesses is gone. To jump by the latest place was tried first, and failed if the first recovery had not heard of the pause.

**Tests.** `TestAPauseBeforeTwoLostDisksReusesNoNumber`. The model checks that the start never changes.

**Cost.** The formats of the manifest and the receipt change, though the manifest is no longer. A broadcast's first jump also passes over the numbers
that its pauses left unused, and 0.2% of the rest. A viewer that still holds segments from before a long jump fetches none from after it until it has played those.

**What that broke.** Viewers at first reported every number as a skip, in one burst. On real processes, an hour's worth left a relay with no playlist for 2 s, and ffmpeg gave up at the 503.
A week's worth hung the page, and made `watch` late. Now a viewer reports only those that there was time to make, and 120 more at each end (`TestNumbersThatCannotHaveBeenMadeAreNotReported`), and a relay
leaves a player its last playlist (`TestAPlayerKeepsItsPlaylistThroughAJumpInTheNumbers`). Then all of those played on from the first segment after either jump. One that has itself waited through the pauses cannot tell them from an outage, and reports them all.
