# A peer in a browser tab

**Decided.** The page runs the same core and transport as `layermesh watch`, as WebAssembly, and JavaScript supplies only data channels, timers and
the screen. Timers run in a worker, since a hidden tab's are throttled. Figures are real, from Chromium 156, with a load of 20 to over 40 on 32 cores.
The page's size and pacing are **superseded** by [kick-off](kick-off.md#the-page) and [the public port's gate](public-port.md).

## A hidden tab's timers

We half expected an open data channel to exempt a page from throttling. It does not. With the tab hidden for 45 s, and a timeout of
50 ms set again each time that it fired:

| timers | fired | segments skipped |
| --- | --- | --- |
| the page's own | 46 | 1 |
| **handed to a worker** | **878** | **0** |

The first version of the test for hidden tabs passed without the worker, since every message that arrives also runs Go's overdue
timers. It now counts timeouts too.

## Size

The limit is 1.5 MB, and the page was 1.44 MB. The WebAssembly was 5.31 MB, 1.40 with gzip and 1.17 without the muxer, so a hand-written muxer would
save a sixth at most. Brotli gave 1.04 MB, but only from a host that is set up for it.

A first visit cost the origin 1.50 MB if it served the page, and 3.5 kB if not; with the page in cache, 5.6 and 3.7 kB (`make bench-browser`, medians
of eleven, no TLS). Five new browsers a second would take a whole 60 Mbps uplink. So the page was paced to half of the upload, and refused once ten
seconds were owed: under 3 browsers a second. With the page elsewhere, a tracker's 30% of the upload allowed about 640.

## Speed

| two runs of `make bench-browser` | first | second | target |
| --- | --- | --- | --- |
| first picture, median, page from the origin | 1.92 s | 1.67 s | 3 s |
| the mesh's cores a tab, at 4.0 Mbps in and 4.7 out | 0.249 | 0.220 | 0.25 |

Both are on loopback, where the first picture took 1.6 s with the page elsewhere; at 10 Mbps the download adds 1.2 s. Joining the demo, whose viewers
have emulated delays, took 2.1 to 3.0 s in three tries. The CPU target is met only narrowly. In a profile the page's own thread was busy under a tenth
of the time, so most of the cost is Chromium's WebRTC. Given no limit, one tab in the demo took on 80 children and sent 69 Mbps, which is why the page
starts with a limit of 25.

## What went wrong

- **Firefox could reach only one native peer.** All native certificates had the same issuer and serial number, and Firefox refuses a second. They are
  now random. No Chromium test could have shown it.
- **Chromium offers no address on loopback alone**, unless it is given the microphone. So the tests run in a network namespace, with no special flags:
  mDNS, muted starts and throttling are as a viewer has them.
- **Once a tab lost the picture** after five segments, for 36 s, on an early core and an overloaded machine. Freezing the origin or the tab for 2 to 4
  s did not repeat it. The cause is not known.
