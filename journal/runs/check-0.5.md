# The independent check of release 0.5

A model that wrote none of the product made this check. It listed the promises from the documents before it read the tests.

## What was new

| promise | plan, and its faults | also on real processes |
| --- | --- | --- |
| The loader gives a player only its own CDN's bytes, asks the CDN for every file, and never stalls. It carries again by itself, and obeys the rollout within 5 s. | `loader`: the origin is killed and frozen, the encoder and a tab are killed, and the rollout goes to 0 across a crash. | `TestTheLoader…`: DRM, adverts, tokens and consent |
| The same holds if the mesh, the origin or the CDN is false. | `loader-lies`: two forgers, a CDN that ignores ranges, no UDP, and an origin that signs files with one other byte. | |
| Nothing that a CDN does changes a picture, or costs a viewer in the mesh its base. A viewer asks it at most 2.5 times a segment. | `cdn`: it ignores ranges, corrupts, is a segment or a byte out, cuts files short, freezes and dies. The origin crashes. | `make test-cdn`: nginx, browsers and the cap |
| A commentary is played only if it is signed, and never holds up the picture. Subtitles keep to their segments. Both are on disk. | `commentary`: the CDN corrupts, mistakes, holds back and refuses it. The origin crashes. | `make test-season` |
| A site draws at most 2.5 copies, and loses no base with its lead. | `office`: the lead is killed, frozen, cut off, and killed with the origin. | `make test-office`: a NAT, and browsers |
| A fault in one channel does not touch another, and both keep to one upload. | `channels`: the other's feed stops, its disk fills, its audience is killed, and its folder is lost. | |
| The door keeps its rate, and a turn is true. Those who are watching lose nothing. | `rush`: 600 a second come to 6 Mbps, and the origin crashes. | `make rush`: 60 Mbps, and browsers |

The loader's plans have two each of hls.js, Shaka and video.js, three segments behind live, and a control with no loader.
No plan has the kit, the ladder, `low_delay`, providers, a group's channels or the bytes saved. [The promises](../../docs/promises.md) name their authors' checks.

## Runs

RUNS
