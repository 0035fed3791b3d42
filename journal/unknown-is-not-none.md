# Relays and players tell "unknown" from "none"

**Decided.** "I cannot tell" is a value of its own, from the object server to the screen. Only signed facts, or a server that is in touch with the origin, may say that video does not exist or that a match has ended.

| where | unknown is | what may say "none" or "ended" |
| --- | --- | --- |
| older video | `Reach.Doubtful`, and `429` | a reach that the origin has just given |
| HLS | `503`, or a playlist with no end | the match's signed last number, once that segment is listed |
| the news | a source that was asked in vain, and waits its turn | a signed notice that is not half spent |
| the page | `undefined`, and the replay waits | a `404` for a segment that fell due over 5 s ago, while no server is busy |

**Cost.** A relay checks each older layer that it fetches, and so fetches its manifest too. A viewer who may rewind asks every server for the reach, every 20 s, where it asked one.
A replay asks for every number in a hole where video was lost, one round trip each, so a long hole is slow to cross. A jump in the numbers is not, since the signed count of vacant numbers shows that nothing is in it.
An embedded page opens one more connection, to ask a tracker the time.

**Tried or weighed, and dropped.**

- A second nginx upstream for replays, with `max_fails=0`. It would leave every cache that is already set up exposed. `429` needs no change there.
- Working out a match's missed last segments from its signed end time. A change of encoder breaks a run with no gap in time, so two relays could have listed different addresses. They are fetched from the archive instead.
- Finding a match's start from the bulletin's `First`. That is 0 while the match is live, since the bulletin is not signed again at its first segment. The previous match's `Last` serves.
- Asking a source's own `last` where live is. One wrong bit moved it by 18 hours. The page now goes by what its peer has played, or by the signed notice of a pause.

**What is left.** With `rewind_s = 0` a relay that missed a match's end never ends its playlist. A server that does not answer has no say, so a cache that wrongly says `404`, beside a relay that is dead, still costs a replay that segment; otherwise one dead relay would stop every replay at every hole.
Once the next match starts, no server gives the last one, by design, so a viewer who is still behind in it has only what the tab kept.
If every listed server is dead, a replay waits at a hole in the tab's own video, and says so, until one returns or the viewer moves on. It used to jump the hole.

## Every route of a relay

`TestEveryRouteOfAStaleRelayGivesTheCurrentAnswerOrRefuses` takes the relay's routes from its table, and asks each as a cache would, 12 s into a match whose start the relay missed in one of six ways.
It found [relay-222](bugs/relay-222.md). With the doubts of the reach, the playlists and the health taken out, six of its nine questions fail.
A live object's 404 means only "not here", so the test asks only that it be cached for a second at most. Its frozen relay has a stopped loop, not a stopped process.
