# feed-208: cookies and headers went to any host that a playlist named

**Found by** an independent test of the feed.

**Cause.** They were set on every request.

**Mend.** Cookies are in a jar, with their domains. Other headers, but for a few that hold no secret, go only to the input's server, through redirections too.

**Test.** `TestCredentialsGoOnlyToTheServersThatTheyAreFor`.
