# Independent tests of 0.6, and what they leave

Three independent tests of a45fed75 found 30 new bugs: 8 in the core, 11 in the clients and 11 in the operator's tools. Two pairs had one cause each.
Four more, of the first mends, found 27, of which 23 were caused by those mends. Those were mended in turn, or undone, except as listed here. Nobody has yet tried to break that second set.
Two tests of a third set found ten more, five of them caused by it. Two mends were undone for that. A test of the changes for speed found none.

Three tests of 58b8676b then found 21, of which two had one cause: 7 in the core, 7 in the clients and 7 in the tools and feed. Three of those 20 were new in 0.6.
Four tests of their mends, and of the new admission, found 15. Ten were caused by those changes, and the rest were holes in them. A last test, of the mends of those, found five, and one mend was undone for that.
**Resting channels have lost data in a new way in each of four tests.** Nobody has tried to break the mends that followed the last.

## Open, with no test

These were seen, or read in the code, and are not in [the known issues](../../docs/known-issues.md).

| part | what happens |
| --- | --- |
| the loader | Shaka's error 3014 was seen once. In a race of 40, loaders that the origin turns away dial it again every 12 s. A DASH splice out with no length and no splice in counts as a break of ten minutes, and an inner advert's end may close an outer break (both read). |
| the mesh | Decoys queued one newcomer on 1 seed of 24, and on none before the new admission. With segments and a delay of 2 s, viewers with narrow downloads skip 9 to 48%. A member with a slow public line cost 19% of the segments, in 0.5 too, on busy cores. |
| the door | With 32 channels at 3 Mbps, 8 viewers of 12 had a picture, where 0.5 gave 11. |
| the ingest | A member refuses the first request after a silence with 503, which sends an encoder that does not probe back to a frozen one, for 4 to 6 s. |
| relays | One that is frozen through a match's end leaves out a break. |
| the feed | After a long slate at a slightly slower rate, some pictures are dropped for three minutes, and are in no hole. Three seconds of lost UDP are listed as 5.4 s of holes. |
| exports and summaries | `export --match N` does not wait while the match before is closing. `feed_paused_s` was once 7.1 for 6 s. Replays after full time and a restart may leave a doubt for ever (read). |

## Not run since the mends

`make floods`, and `make test-office` on idle cores. [The audit](release-0.6.md#the-audit) fails two plans.
