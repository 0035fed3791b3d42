# A computer that stalls

**Decided.** A viewer whose timer is over 90 ms late tells each part that judges by time that it was away. Its pacer keeps three times the usual lateness more in the uplink,
and no longer counts that towards what must drain before the queue is taken for empty. All figures are simulated, with 120 viewers of the cup final's audience, on four to ten seeds.

**Problem.** In [two real runs of 200,000](where-the-time-goes.md#what-it-says), viewers on stalling machines were put out at a cover of 8.5, and the machines cost 0.024 of efficiency.
The simulator had no such computers. It now has the event `stall`, and the cause `stalls`. These turned out to be two faults, and the stalls had little to do with the efficiency.

## Late timers hid fast uplinks

A swarm runs its viewers in rounds of 10 ms. Stalls of 10 ms, 1 ms apart, gave what the real run had: 0.813 against 0.841, a picture that climbed for 40 s, and 12% of the upload idle.
With rounds of 8 to 40 ms, as on a busy laptop, the fastest tenth used 22% of their upload.

The pacer raises its estimate when a slice leaves sooner than predicted by 0.7 of the standing queue. A late sender has used some of that queue up, and a late child adds to its receipt, so that seldom happened.
The earlier mend kept more waiting, but the threshold grew with it.

| efficiency | rounds of 10 ms | of 8 to 40 ms |
| --- | --- | --- |
| as it was: twice the lateness more, up to 25 ms | 0.813 | 0.506 |
| up to 80 ms | 0.821 | 0.625 |
| and four times the lateness | 0.833 | 0.762 |
| six times, up to 120 ms, which doubles the switches or more | 0.826 | 0.794 |
| twice, with a fixed threshold | 0.826 | 0.811 |
| **three times, with a fixed threshold** | 0.838 | 0.819 |

Timers that are on time change nothing. The cap is 60 ms, since a longer queue begins to pass for a child's full download.

## Long stalls were blamed on others

| what happened | mend | what it gained |
| --- | --- | --- |
| A manifest that waited in the socket showed a choked uplink. The viewer dropped its children, and cut its estimate to a sixth. | A request from before the stall is no evidence. | 80 to 160 children dropped a run, to none |
| Three skips told the viewer that it was not receiving, though it held their bases. | Such a skip is reported, and counts only towards the seven that it may sit through. | With the first row, at a delay of 4 s: 2.2 put out a run, to none |
| Only stalls of under 1 s brought the hand-over forward. | Up to 3 s do. | A tenth fewer skips |
| It offered its whole uplink, though it ran for half of the time. | Its goodput leaves that time out. | Switches fell from 2.0 to 1.0 a minute, with stalls of up to 0.7 s |
| Parents seemed silent and requests overdue, and slices were timed with the stall in them. | Each has as much longer, and those slices draw no receipt. | 7% fewer duplicates. In a tight mesh 1.0 misses a run fell to 0.1, which is barely beyond chance |

What is left of the efficiency is about what the stalls take: a computer that stands still neither sends nor plays. A stall of over 0.9 s costs a picture whatever the viewer does,
since none may be handed over more than a segment early. The simulated score excuses those. A swarm's does not, as its hosts stall unbidden.

## No report was missing

The score now gives a skip's report one second of the time for which the computer runs. With stalls of two thirds of the time, four runs in 25 had one report that was later than that, or was still held back when its viewer left.
A driver that cannot tell a stall from a clock that is put forward, as in a browser or the lab, holds skips back for up to 2 s, and each new stall began that wait again.
A second gap within 30 s is now taken for a stall. None of the next 40 runs had a late report, and no number was ever passed over without one.
