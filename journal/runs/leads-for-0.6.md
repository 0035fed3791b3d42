# Independent tests of 0.6, and what they leave

Three independent tests of a45fed75 found 30 new bugs: 8 in the core, 11 in the clients and 11 in the operator's tools. Two pairs had one cause each.
Four more, of the first mends, found 27, of which 23 were caused by those mends. Those were mended in turn, or undone, except as listed here. Nobody has yet tried to break that second set.
Two tests of a third set found ten more, five of them caused by it. Two mends were undone for that. A test of the changes for speed found none.

## Open, with no test

These were seen, or read in the code, and are not in [the known issues](../../docs/known-issues.md).

| part | what happens |
| --- | --- |
| the door | The violation of `explore --seed 61000284` was hidden, and [is now mended](../bugs/door-put-off.md). A new address of a CDN that offers only HTTP/1.1 looks like a browser. With 32 channels and five servers, the origin's own calls take 1.4 Mbps of `upload_mbps`. |
| the loader | Shaka's error 3014 was seen once. |
| the mesh | `hostile` at a delay of 3 s scores from 0.68 to 0.84 by its seed, and a third of the blocks that it misses were never offered. In a race of 40, loaders that the origin turns away dial it again every 12 s. |
| the seeder | It sends blocks unasked for 300 ms, so near viewers kept 67 MB of 126. At 20 ms they kept 95 of 102 (one run each). |

The stall across `match end` [is mended](../bugs/match-edge-backlog.md). The rest of the origin's leads are now the known issues
`channel-guess`, `last-report`, `tail-from-04`, `export-opener`, `census-late` and `summary-unequal`.

## Not run since the mends

`make audit` as a whole, `make rush`, `make floods`, `make test-office` on idle cores, and any audience at full size but `rtc-extra-time`.
