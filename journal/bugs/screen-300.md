# screen-300: renaming a match on the dashboard moved its start

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The form always sent both the title and the time that it had been filled with.

**Fix:** It sends only the fields that were edited, with what they were. If one has changed meanwhile, it shows the new value and asks for a second Save. Start and Cancel name what the operator saw too.

**Test:** `TestARenameOnTheDashboardLeavesTheStartAlone`, `TestAnEditOnTheDashboardReplacesNoNewerOrderUnseen`.
