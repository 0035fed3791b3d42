# screen-302: the dashboard's refusals named a number that its list lacked, and stayed after Discard

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The list had no numbers, and only the next order cleared a refusal.

**Fix:** The list shows each number. Edit and Discard clear old answers.

**Test:** `TestAnEditOnTheDashboardReplacesNoNewerOrderUnseen`.
