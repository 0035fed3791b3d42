# sec-208: a rolling restart blacked out the guide's nginx

**Found by** an independent test of the CDN. **Cause.** nginx leaves a server out for 10 s after a failure, and three members restart in less.

**Mend.** The guide lists each again as a backup that is never left out, as the one for relays does. **Test.** `TestTheGuidesNginxNeverLeavesEveryMemberOut`, which only reads the guide.

The same happened when the members lost each other for a few seconds.
