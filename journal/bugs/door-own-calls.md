# door-own-calls: the origin's calls to its servers were outside `upload_mbps`

**Found by** an independent test of the limits. With 32 channels and five servers, the kernel counted more than the limit of 3 Mbps.

**Cause.** Invitations, the dashboard's visits, the questions about the time, and the probe of the CDN each used a client that nothing measured.

**Mend.** All take their connections from the origin's stack, which counts them. The most in 10 s was then 2.97 Mbps.

**Test.** `TestTheOriginCountsItsCallsToOtherServers`.

**Cost.** Those calls took 1.4 Mbps there, or 9 kbps for each channel at each server, which viewers no longer have. More than half is the invitation that is repeated every 2 s.
