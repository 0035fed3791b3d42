# door-renewals: invitations took much of a small origin's upload

**Found by** the mend of [door-own-calls](door-own-calls.md), which made them count. With 32 channels and five servers, the origin's own calls took 1.4 Mbps of its 3.

**Cause.** Each channel posted its whole link to each server, every 2 s.

**Mend.** Each server is sent one signed renewal, with 8 bytes of a hash for each channel. It answers with those that it lacks, and is sent only their invitations. A server of release 0.5 gives no such answer, and so is sent them all.
The calls then took 0.57 Mbps. The rest was not taken apart: it includes the dashboard's visits, and the trackers' news of each segment.

**Viewers were not shown to gain.** In that set-up two relays take all that the origin can give. Over three runs, 8 of 12 viewers had a picture within 15 s, where 9 had before and 11 on release 0.5.
Most of them then lost it, on all three.

**Test.** `TestAServerIsSentOneRenewalForAllChannelsAndHasThemAgainAfterARestart`, `TestARenewalThatIsForgedOrPlayedAgainKeepsNoChannel`.

**Cost.** A server that has restarted has its channels one round trip later.
