# Independent tests of 0.6, and what they leave

Three independent tests of a45fed75 found 30 new bugs: 8 in the core, 11 in the clients and 11 in the operator's tools. Two pairs had one cause each.
Four more, of the first mends, found 27, of which 23 were caused by those mends. Those were mended in turn, or undone, except as listed here. Nobody has yet tried to break that second set.

## Open, with no test

These were seen, or read in the code, and are not in [the known issues](../../docs/known-issues.md).

| part | what happens |
| --- | --- |
| channels | A guessed name can be told from one that does not exist. |
| the feed | An interstitial with a relative address is left out. Inputs that only ffmpeg opens have no timeline. A take-over at an advert's very edge is not proved. A still in a film, or a pause that lost no picture, is listed as a hole. Sound that is muxed 2.6 s behind is silent. |
| as it is | If only the encoder loses the main packager, it signs the backup's files for five minutes. Watermarks that go by address alone are not seen as tokens. Files that the origin refuses as late are not counted. |
| the door | The violation of `explore --seed 61000284` is [hidden, and not mended](../bugs/door-put-off.md). A new address of a CDN that offers only HTTP/1.1 looks like a browser. With 32 channels and five servers, the origin's own calls take 1.4 Mbps of `upload_mbps`. |
| the loader | Its saving on real browsers was inconclusive on a loaded host: the CDN sent 3.5 to 70% of the bytes, against 8 to 22% for 0.5. `TestTheLoaderCarriesCMAF…` failed once after a pause of the host, untraced. A slate still fixes a rendition's share of the origin's upload. |
| the seeder | It sends blocks unasked for 300 ms, so near viewers kept 67 MB of 126. At 20 ms they kept 95 of 102 (one run each). |

## Limits that have only an argument

An untagged advert beside an untagged track that was left out, one or two lost frames, and interlaced HEVC from a device.

## Not run since the mends

`make audit` as a whole, `make rush`, `make floods`, `make test-office` on idle cores, `make compare`, and anything at full size. What the loader's mends cost in bytes saved has not been measured against the rival.
