# ops-50: the guide's alerts were silent when the origin was dead

**Found by** a model's independent test of the operator's tools.

**How it showed.** A real Prometheus had the three alerts of "Match day". None fired when the origin was killed. After the guide's recovery from a lost disk, none fired for anything.

**Cause.** Each tested a figure's value, and the figures had gone. The recovery left out `admin.token`, so the origin made another, and refused every scrape.

**Mend.** The guide adds `absent(layermesh_status)`, and has that token backed up and restored. In the same run each fault now fires an alert. **Test.** `TestTheGuidesAlertsOutliveTheOrigin`.
