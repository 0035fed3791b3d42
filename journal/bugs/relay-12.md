# relay-12: behind nginx, the last resort stalled a crowd or went in circles

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** With real nginx, set up as the guide said after [relay-10](relay-10.md). Of 200 players who asked for a blank, or for the playlist in a gap, half waited over 8 s.
A frozen relay went on getting every other request. When no relay had the stream, players got 503 and not the last playlist. And a full relay, beside one that lacked a rendition, drew redirections without end.

**Cause.** nginx lets through one at a time those who ask for what it cannot cache, and `max_fails=0` never leaves a server out. It does not apply `stale-if-error` to a 503.
The last was the relay's own: it redirected away the query that the other had just had added.

**Mend.** The guide's nginx keeps a last resort for a second, which no stranger can bring about while a relay has the segment. It leaves a failed relay out unless the rest fail too, and has timeouts.
The relay refuses bytes that are asked for with that query. The tests now read the settings from the guide.

**Tests.** `TestACacheIsNotSentInCirclesBetweenAFullServerAndOneWithoutTheRendition`. The three in `hls/nginx_test.go` need nginx, and so are in `make test-relay`.

**Cost, and limits.** What every relay lacks is asked of each several times. With tickets no playlist is kept, so an outage still draws 503.
