# app-refusal: an app's refusal of one viewer turned the verdict red

**Found** by an independent test of the clients. The summary had 47 s without a picture too, and a false doubt.

**Cause.** Only a refusal is left out of the audience, and an app had no way to give one. A page's way was not documented.

**Fix.** An app's error is a refusal if its text begins with `kit.Refused`. Both ways are in the guide and the upgrade steps.

**Set aside.** To take any error for a refusal would suit apps that have not been changed, but a site's real outage would then leave the summary at 100%.

**Test:** `TestAnAppCanRefuseAViewerWithoutReportingAnOutage`.
