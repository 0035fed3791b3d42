# A kit for apps

**Decided.** [Package `kit`](../docs/developers/apps.md) is a thin cover over `watch.Run` and its local HLS, with an API that gomobile can bind.
Before it, apps and televisions could only take a relay's HLS, and so saved the broadcaster nothing.

| question | chosen | rejected |
| --- | --- | --- |
| Which HLS | That of `watch --hls`: one variant, which is whatever the viewer has. | The relay's, with a variant for each layer. The player would then choose a quality that the mesh has not fetched, and it lists nothing for six segments. |
| Who may read it | Whoever has the address, which holds a secret. | The list of pages that `watch` takes. Another app sends no `Origin`, and a web view's is often `null`. |
| A change of consent | The viewer and the port take a new limit while they run. | Joining again, which costs the origin an arrival and the viewer its picture. |
| Status | The latest, by a goroutine that lives only while there is news. | Calling the app from the viewer's own goroutine. A listener that called `Stop` would wait for itself. |
| Android's interfaces | `wlynxg/anet`, which pion already brings, with the linker flag that it needs. | Code of our own for netlink. |

## The start

The first playlist has one segment, so hls.js plays at the very edge, and runs dry once. These are real, on loopback with a delay of 8 s, on three cores of a busy machine.
The clip has 30 pictures a second. `go test -tags browser -run '^$' -bench AnAppsFirstPicture ./internal/programs/web/e2e` repeats the chosen row.

| | starts | first picture, median | pictures a second in the next 6 s |
| --- | --- | --- | --- |
| Segments as they fall due | 11 | 0.27 s | 27.3 |
| **0.75 s early, as for a pipe** | 11 | 0.44 s | 29.3 |
| 2 s early | 5 | 0.68 s | 29.6 |
| The playlist held until it has two | 5 | 1.64 s | 29.7 |

The runs of five had a busier machine, on which the first row took 0.65 s. Handing over early leaves that much less time to fetch, so it is the least that helps.
A stall of up to 0.3 s remains in about half of the starts.

## Wrong guesses

- The first figures were 17 to 21 pictures a second, and looked like long stalls. The benchmark had stacked its videos, and Chromium does not start one that is off the screen.
- The bitrate in the status stayed up while the origin was dead. No skip is reported for a segment that was never made.

No device was tried, nor the last step of `gomobile bind`, which needs the NDK. Nor were ExoPlayer and AVPlayer, which may want more than one segment before they start.
