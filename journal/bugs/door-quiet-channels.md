# door-quiet-channels: a restarted tracker shut out its quiet channels

**Found by** an independent test of rushes. Newcomers to seven channels with no crowd had no picture within 20 s.

**Causes.** Visits by UDP could always overdraw the upload by 20 ms, and connections could not, so while visits waited, TCP had nothing. The origin's invitations queued at the door.
For each channel in turn, the tracker then asked for the list of servers, which could take 2 s.

**Mend.** The lead goes to whichever transport is owed: TCP has a quarter, or nine tenths for what is reserved. The origin [shows a token](../own-servers-at-the-door.md). An invitation has the list already.
An office on a quiet channel had only four turns brought forward, and one source could use up that channel's part. Both are mended.

**Test.** `TestNeitherTransportStarvesTheOther`, `TestAnOfficeOnAQuietStreamDoesNotWaitForAnothersCrowd`, `TestOneSourceCannotMakeAQuietStreamWait`.

**Cost.** Downloads of the page can now take a quarter of the upload from visits by UDP.
