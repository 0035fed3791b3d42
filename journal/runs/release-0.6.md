# Release 0.6 at full size

## The questions

1. Which design of admission holds with 100,000 arriving at a cover of 1.45? A stand-in has only the first 15 s of the ramp, and a mesh that is a hop shallower. One run takes 8 cores and 20 GB for half an hour, and several must run side by side to choose in time.
2. Does the chosen one leave no watcher short, and nobody waiting over 20 s, in `rtc-tight`, `rtc-kick-off` and `rtc-match-day` at their full sizes? Each of the last two needs 32 cores and 40 GB to itself.
3. Does it carry 200,000 on real sockets and clocks, while machines and the leading origin are destroyed? [The last such run](release-0.5.md#on-127-machines) left 456 watchers short and 103 skips reported late, and its record was lost. One machine carries a twentieth of that audience.
