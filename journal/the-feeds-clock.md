# The feed's limits run on a clock that tests can hold

**Decided.** The feed and the encoder time their limits by an `ffmpeg.Clock`. In the product that is the machine's. In tests it is `mediatest.Clock()`, which advances by 25 ms whenever it finds every child process waiting or stopped.

The limits tell a hung decoder, or a track that has ended, from one that is at work. A slow machine looks the same, so a sound decoder that started 2.5 s late failed tests that are about something else.

## What was set aside

None of these was built.

| option | why not |
| --- | --- |
| `testing/synctest` | Its clock moves only when every goroutine is blocked on something in the bubble, and a pipe from ffmpeg is not. The pacer alone is tested that way. |
| A clock that each test advances by hand | No limit would ever run out by mistake, so the tests would stop showing that none does. |
| Longer limits in tests | They only move the speed at which a test fails, and slow down each test of a hang. |

## What stays on the machine's clock

Dates, the pace at which a film is played, and the pause before a retry, since to be late there changes no frame.
So do the timeouts of the network: a playlist's fetches, a caller's greeting and SRT's latency. A test can still fail if its own process gets no core for seconds.

Tests that share a process share the clock, so one that waits for a limit also waits for the others' work. The suite gives each test a process.
