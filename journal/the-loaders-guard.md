# One guard between the loader and a player

**Decided.** Each request of a player's passes one `Guard`, which gives a whole file or nothing. Given nothing, the adapter makes the player's own request with the player's own callbacks. Every penalty but a difference between viewers is a `Backoff` that decays.

## The problem

Three adapters each turned the loader's results and errors into their player's. An exception froze hls.js 1.4, a part was played as a file, and a range that was never answered held the player until its own timeout, which outlasts its buffer.

| option | result |
| --- | --- |
| Catch exceptions in each adapter | It mends the freeze, and leaves the translations and the hung range. |
| **Fall back to the player's own request** | Chosen. Errors, retries, timeouts and progress are then the player's own. A file that really fails costs one more request. |
| Fall back at the deadline, whatever is under way | Not built. On a line that has fallen, the rest of a range always comes sooner than the whole file. |
| Fall back at the deadline, after a second's silence | The first version. An edge that took 5 s over each answer was waited for twice. |
| Race the range and the player's own request | Not built. Chromium's cache holds a second request for an address until the first is answered. |
| **Give up a range after 0.8 s of silence, whatever is in hand** | Chosen. The player's request is then under a second behind its twin's. |

video.js lowers its quality at a timeout, so it is given that of a range, and does not wait for a second.

## The twins

`make test-twins` plays each player in two like homes, 8 s behind live, through seven faults of eleven. It compares real time, so it wants idle cores and is not in `make test`.
Its first runs had Shaka and hls.js 15 to 31 s under their twins' quality, for [two causes](bugs/loader-quality.md) that are mended. It also counted the time of the fault itself, and now counts from its end.
After that, 11 runs of 12 passed, on seeds 1, 2, 4 and 5. In the other, video.js was starved of CPU, lost 6 s of buffer with no request held, and was dry for 2 s.
The loader now leaves a player that twice loses half a file by itself, and adds twice the page's pauses to the reserve. Whether that is enough has not been shown, so busy-loader stands.

## Why a wait can always cost a stall

Let the loader hold a file for w, and let the line then fail for longer than the twin has in hand. Until then nothing shows that it will. The twin has the file and this player has not, so it runs dry up to w sooner.
To be never over a second worse, it could wait only a second, and [that took the CDN's share from 25% to 55%](loader.md#a-cdn-that-stands-still). A CDN that has once been late now lengthens the reserve by as much, so late-range is left for the first time.

## What it costs

The simulated `rtc-loader` and `rtc-loader-close`, with 500 viewers, give the same figures as before, but they have none of the scripts.
`make compare` had five viewers for 40 s, on four cores of a machine that was 75 to 94% busy. Each figure is one run's percentage of the played bytes that the CDN sent to viewers. None stalled.

| upload | release 0.5 | now |
| --- | --- | --- |
| ample | 8.4, 22.0 | 69.6, 14.1, 9.2; and 3.5 before silent ranges were given up at once |
| mixed | 53.7 | 15.8 |

The spread is far greater than any difference, and the run of 69.6 was not traced. The race must be run again on idle cores. [A viewer whose line decides its quality](bugs/loader-quality.md) does save less, by design.
