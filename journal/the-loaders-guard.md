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
