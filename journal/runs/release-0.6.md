# Release 0.6 at full size

## The questions

1. Which design of admission holds with 100,000 arriving at a cover of 1.45? A stand-in has only the first 15 s of the ramp, and a mesh that is a hop shallower. One run takes 8 cores and 20 GB for half an hour, and several must run side by side to choose in time.
2. Does the chosen one leave no watcher short, and nobody waiting over 20 s, in `rtc-tight`, `rtc-kick-off` and `rtc-match-day` at their full sizes? Each of the last two needs 32 cores and 40 GB to itself.
3. Does it carry 200,000 on real sockets and clocks, while machines and the leading origin are destroyed? [The last such run](release-0.5.md#on-127-machines) left 456 watchers short and 103 skips reported late, and its record was lost. One machine carries a twentieth of that audience.

The first question was settled on stand-ins, where [a queue at the door lost](../one-queue-at-the-door.md). The simulations below ran one after another, on a borrowed machine of 32 cores. With the emulation, they took about 150 core-hours.

## Simulated

Each row is one run on a fresh seed, scored by the independent scorer. `rtc-tight` has 100,000 viewers for 140 s, and a tenth come and go from 95 to 135 s. No run had a violation.

| scenario | commit, seed | watchers short | put out | under 99% | waits over 20 s | the longest, s | first picture after the ramp: half, 99% | efficiency |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rtc-tight` | release 0.5, three seeds | 524 to 921 | | 12 to 46 | | 55 to for ever | 7.4 | |
| | 831ca266, 9301 | 0 | 0 | 20 | 10 | 32 | 8.5, 9.5 | 0.687 |
| | ef895ac1, 9311 | 0 | 0 | 30 | 7 | 27, and \* | 8.5, 9.5 | 0.687 |
| | **c9527d98**, 9342 | 0 | 0 | 150 | 10 | 22, and \* | 7.2, 11.7 | 0.686 |
| | the same, 9343 | 0 | 0 | 143 | 0 | 19, and \* | 7.1, 11.6 | 0.687 |
| | the same, 9344 | 0 | 0 | 168 | 11 | 23, and \* | 7.2, 11.7 | 0.687 |
| `rtc-kick-off` | 831ca266, 9302 | 0 | 0 | 0 | 0 | 17 | 1.7, 3.5 | 0.843 |
| `rtc-cdn-dies` | **c9527d98**, 9346 to 9348 | 0 | 0 | 0 | 0 | 7 | | |
| `rtc-match-day` | release 0.5, 8401 | 929 | 53 | 67 | | | 2.0, 7.3 | 0.841 |
| | a1423fc7, 9303 | 149 | 20 | 72 | 1 | 29 | 2.0, 8.0 | 0.844 |
| | d59fffab, 9341 | 34 | 8 | 205 | 116 | 41 | 2.0, 9.6 | 0.843 |

\* Somebody had waited 10 to 13 s when the run ended, which the scorer counts as 999.

**No watcher is short in a tight rush, but the waits miss their target.** A wait of over 10 s counts against the 99%, so more are under it than in release 0.5. Nearly all waits of over 20 s begin in the first 11 s of the ramp.
The rise from 30 to about 150 probably came with db4fcfd1, which lets newcomers keep late bases in a mesh with some upload to spare. That was not isolated. It took the failures of `crowd/cover-1.45` from 21 runs of 24 to none.

**Match day misses both.** Those who were short on seed 9303, and the long waits that we looked at on 9341, were [newcomers behind strict NATs](../bugs/walled-rush.md). Making them wait for parents traded one failure for the other.
`rtc-extra-time` and `rtc-cup-final` were not run at full size with the new admission.

## The audit

At 2a7ac02f, on 20 cores that other work shared, 56 of 58 plans held, in one run.

- `rush`: after the origin's restart, the door let in 253 to 287 a second in three spells of 5 s. That is the known issue `thin-turns`.
- `nats`: five of 24 viewers had their first picture after 12 to 16 s. None skipped afterwards, where one used to in two runs of nine.

## On 130 machines

**Emulated**, at ef895ac1, once, on seed 9331. It repeats [run D](release-0.5.md#on-127-machines): the cup final's audience comes in 60 s to a group of three and two lone trackers, and halftime is from 75 to 135 s of 140.
At about 96 s the leader's machine and six machines of viewers were destroyed. Each machine had 8 cores and 1,538 viewers. The record was fetched whole, and the independent scorer gives the same figures.

    layermesh swarm SCENARIO --seed 9331 --short-payloads --members-apart --max-writes 4500 --hosts LIST --rank R --out DIR

| | release 0.5 | now | target |
| --- | --- | --- | --- |
| viewers destroyed with their machines | 10,866 | 10,614 | |
| efficiency | **0.831** | **0.838** | 0.84 |
| in the worst 10 s | **0.797** | 0.814 | 0.81 |
| under 99% of the base | **1** | 0 | 0 |
| watchers short, the rush included | **456** | 0 | 0 |
| skips in all | 3,100 | 14 | |
| violations | **103** | 0 | 0 |
| first picture after the rush: half, 99% | **2.0, 3.6** | **1.9, 3.2** | 1.5, 3 |
| the longest wait, s | 13 | 10.4 | 20 |
| machines that fell behind | 28 | 0 | |
| a viewer's CPU, ms a second | 2.9, in run C | 2.4 | 2.5 |

**Much of this gain may be the machines'.** None lost time to its hypervisor in a trial of 4 s, and none fell behind. Run D's late reports came from a machine that stalled, so this run does not show that they are mended.

| seconds until | limit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- |
| a newcomer has a picture | | 2.4 | 3.6 | 7.8 | 10.4 |
| a segment is saved by the group, and announced | a round trip | 0.10 | 0.10 | 0.53 | 0.53 |
| its base is whole | 0.26 | 2.45 | 2.66 | 3.13 | 5.52 |
| all that is played is whole | 0.91 | 5.35 | 5.70 | 6.15 | 7.62 |
| one request is answered | 0.07 | 0.20 | 0.51 | 1.39 | 2.13 |

Uplinks stood idle 4 to 10% of the time. A block of the base spent 1.85 s at no parent, 0.10 s unasked and 0.19 s asked for. Of the last hundredth to have a base, 93% were under 10 s old.
