# The player as an element

**Decided.** The page is one `<layermesh-player>`, and the npm package holds the same built files, so that there is one player to test. It calls a tracker
and gathers its addresses once half of its WebAssembly has come. [The first second](first-second.md) supersedes that last part.

**Being a guest.** The page had replaced the global `setTimeout`, and Go's glue defines `process` and `fs`. Now the glue is wrapped in a function, and each
peer has globals of its own. Styles are an adopted sheet and nodes are made one by one, which a strict policy allows. esbuild, as a Go library, joins a dozen
scripts into one, so building still needs only Go.

## The first picture

Real: a new Chromium behind a shaped link with a 70 ms round trip, twelve native viewers, and a host that compresses nothing. Each cell is the median of 15 for
the first connection, and then for the first picture, in seconds. The pages took turns, on a busy machine.
`go test -tags browser -run '^$' -bench FirstPicture -benchtime 15x ./internal/programs/web/e2e -pages OLDER_PAGES`

| download; load on 32 cores | the page before (eb80358) | the element | **and starting early (e7b5dec)** |
| --- | --- | --- | --- |
| 50 Mbps; 30 to 60 | 1.63, 2.67 | 1.53, 2.73 | **1.28, 2.30** |
| 50 Mbps; 20 to 35; question unanswered | 1.65, 2.50 | | **1.30, 2.17** |
| 50 Mbps; 60 to over 110 | 2.33, 5.35 | | **2.15, 4.33** |
| 10 Mbps; 40 to over 80 | 2.56, 4.18 | 2.46, 4.22 | **2.23, 3.57** |
| 10 Mbps; 40 to 60 | 2.32, 3.72 | | **1.97, 3.13** |

The worst in the first row were 3.2, 3.3 and 2.9 s. In the third and fourth, single joins took up to 24 s with the old page and 22 s with the new. Two further runs of the new alone, at a
load of up to 250, had joins of 4 to 37 s and one that failed; in those the tab's own timers were seconds late.

A tracker waits only 4 s for a socket's first word, so opening it at the start would waste it on a slow link. Six connections with a pool of candidates
save about 80 ms of the total. What remains is the download, five round trips of handshake, and about a second of fetching and waiting for a segment to fall due.

## Size

Compiling without inlining makes the WebAssembly 2 to 7% smaller once compressed, by how much is spared, but the peer's tests then took 12 to 75% more CPU under Node. Brotli's best quality
saves 34 kB, and takes 34 s in place of 9. Neither was used then; [the second now is](bugs/test-5.md).
