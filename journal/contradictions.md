# Where the documents disagreed

A model's reading of 47688dc1 found 32 places where one document contradicted another, or the code. Where a user would rely on the stronger statement, the code was to change.

| subject | outcome |
| --- | --- |
| Acknowledged video after it is due; copying every broadcast's archive | The code changed: [the archive loses nothing](the-archive-loses-nothing.md). The plan `stale-archives` checks it. |
| Video that goes out by accident after a lost disk | The code changed: [a programme in doubt](a-programme-in-doubt.md). |
| A stale member's programme | The code changed: [fresh reads](fresh-reads.md). |
| Summaries that count everyone; `saved_bytes_total` after a power cut | The code changed: [summary-9](bugs/summary-9.md), and figures are shown once saved. |
| Replays and live viewers' places | The code changed: [live viewers come first](live-viewers-come-first.md). |
| A passthrough standby | The code changed: [order-43](bugs/order-43.md). |
| Rewind across pauses; a secret link after an upgrade; a packaged file that repeats; [base-100](bugs/base-100.md) | The code changed. |
| A ticket's expiry | The code changed in part. Up to 8 s of video and ten minutes of a replay's URL remain, and each document now says so. |
| The cover that promise 3 needs | The promise stands, and what falls short is listed as bugs. |
| An HLS URL's bytes after a rollback | Listed as [relay-230](bugs/relay-230.md). |
| What a limit is; whether each bug has a test | A limit needs a proof. The known issues name what lacks a test. |
| Restarts in any order; rivals; a newcomer when a CDN fails; early pictures | The guides now give the exception beside the promise. |
| `match schedule`'s help; the ladder between matches; `upload_mbps` in a group; where televisions are counted; a paused page | The wording was wrong or loose, and was corrected. |
| The request to the ticket site for its clock | That code was gone, so the sentence went. |
| The accuracy of `watch`'s limit; a relay's dips; the README's figures; the explorer's rate; stale rows in the list of promises | Each figure now stands once. |
