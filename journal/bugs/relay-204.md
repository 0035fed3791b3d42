# relay-204: four viewers who rewound blacked out the CDN

**Found by** an independent test of relays and caches.

**How it showed.** Live viewers skipped, and nginx logged "no live upstreams".

**Cause.** The cap on replays answered `503`, which the guide's nginx counts against a member for all requests. A `HEAD` was also charged for its body.

**Mend.** Replays are refused with `429`.

**Test.** `TestNoAnswerToAReplayIsAFailureToTheGuidesNginx`.
