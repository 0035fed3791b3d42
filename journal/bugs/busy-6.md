# busy-6: One late segment after an outage was blamed on the device

**Found by** CI on a full machine: `TestViewersWhoseOriginStopsAreToldOneThing`, with a browser for each window. [busy-4](busy-4.md) had wrongly put it all down to the shared browser.

**Cause.** Three skips in a row are explained by the reason of the last. The first segment after an outage comes at the last moment, so a slow screen may miss it, and the page then said that the device was not keeping up.

**Mend.** It says so only after three in a row that came and were not shown.

**Tests.** `TestTheDeviceIsBlamedOnlyForSkipsThatWereAllItsOwn` failed without it.
