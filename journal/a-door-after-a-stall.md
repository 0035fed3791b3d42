# A door after a stall or a restart

**Decided.** A door lets in nobody who would wait inside for over 2 s, turn or no turn, and goes by how many are really there. A viewer whose check has no answer knocks again before it tries a socket.
Turns outlast a restart. This extends [what a host and a mesh can take](what-a-host-and-a-mesh-can-take.md).

## A stall

`make stalls` stops a real origin of 10 Mbps, its crowd, or both, for 1, 5, 2, 4 and 3 s, while 900 a second are offered. About 545 a second meet a contact before any stall.
It demands 85% of that from 3 to 8 s after each. Counters at the door showed four loops:

- Every turn that had fallen in the stall was let in at once. Those viewers gave up after 2.5 s, and their handshakes were paid for all the same.
- The door then put its queue off by the wait that it had seen, and stood idle for as long.
- Each of those viewers tried a WebSocket, which used its turn, at the cost of three.
- The kernel had answered thousands of calls during the stall. The gate paid for that afterwards, and began no visit for 3 s.

| one run each, on a busy machine | stalls of 15 that met the demand | the worst 5 s | sockets tried a second, 5 s after a long stall |
| --- | --- | --- | --- |
| before | 6 | 82 a second | 290 to 840 |
| after, but for the last two steps below | 13 | 427 | 1 to 130 |

The changes were added in turn, and most were not measured alone. With only the limit on waiting inside and the refusal of a first socket, four of the origin's five stalls still failed, at 298 to 406 a second.
The second knock, dropping knocks that had lain through the stall, and not paying twice for the kernel's handshakes took that to one of five.

**What failed.** A late queue that barred walking in left the door idle behind those who never came, so anyone may now fill a gap. Spacing late turns by the rate just after a stall booked them 30 s ahead.
Spacing them at exactly the door's rate left no room for another channel's viewers. The door's own reckoning of its backlog was up to a second too long after any spell of dear visits.

**What is left.** Nobody knows that a tracker has stalled, so each newcomer of that time tries a socket, and refusing those takes about 2 s of upload for a stall of 5.

## A collapse after a stall

It has [since been partly mended](bugs/frozen-rush.md). After the changes of [a turn for each viewer](a-turn-for-each-viewer.md), `make stalls` was run on release 0.5 and on the new code, in turn, three times. Of 15 stalls, 0.5 missed 5, 4 and 1,
and the new code 12, 2 and 6. The host stole more time in the run with 12 than in any of 0.5's. In that run all three subtests collapsed after the stall of 5 s, and never recovered:
0 to 27 a second met someone, while 10,000 to 30,000 sockets a second were tried. There, 0.5 always recovered.

The origin's subtest was then run on another, busy computer, mostly cut to stalls of 1, 5 and 1 s. The figures are those who met someone in a second, from 3 to 8 s after the stall of 5, where 505 to 555 had before.
A goroutine in the crowd measured how late it was run.

| cores | 0.5 | new code | the crowd's worst delay |
| --- | --- | --- | --- |
| 4, for both | 10 | 6, 10, 13 | 1.5 s for 0.5, and 2.5 s for the new code (one run each) |
| 5, for both | 3, and back about 14 s after the stall | 7 | not measured |
| 2 for the origin, 7 for the crowd | 260 | 317 | 0.32 s |
| 3 for the origin, 6 for the crowd | 497, 507 | 395, 524 | 0.37 s |
| virtual time, at the full 900 a second | not run | 549 | none |

**So 0.5 collapses too, and neither did while the crowd had cores of its own.** A knock is waited for 0.9 s. One process stands for all the browsers, and once it runs later than that, they miss their answers.
Each then knocks and tries a socket every second, which keeps the process late. Counters at the new door showed the rest. It took about 10,000 knocks and 3,000 sockets a second, and booked 4,000 turns, for 900 arrivals.
Answers and refusals kept the upload overdrawn, mostly by 0.2 to 0.9 s, so no visit began. Real browsers have their own processors, but a line that delayed answers as long might do the same. That was not tried.

The new parts were not what kept the door shut. TCP's share let in no socket at all in most of those seconds, the crowd shows no tokens to be checked, and under 100 turns a second were firm. So none was undone.
**It is still possible that the new code collapses more readily**, since these runs are too few to tell. It waits for each refused call's first bytes, where 0.5 reset most at once, and that was not measured alone.

Four things make the first seconds worse than they need be. None has been changed or tried:

- For 3.5 s after a knock in vain, a viewer does not reserve, so its calls throw away the turns that they are told.
- Each refused socket books another turn for the same viewer. In a collapse the queue grew by 8 s each second.
- Hundreds are let in during the first second, while the upload is about to be overdrawn for longer than they will wait.
- The door's estimate of its cores fell from 9 to 0.6 just as the debt was paid. It may take that wait for want of CPU.

## A restart

Stamps had a random key, so a restart voided every turn. A viewer found that out only when its turn came, and went to the back. In `make audit PLANS=rush`:

| change | result |
| --- | --- |
| none | A `watch` that was told 57 s had a picture at 118 s. About 7,000 tried a socket. |
| a key from the tracker's secret, and a queue whose length is estimated from the old passes | 850 sockets. The estimate was 7 s short at first, so newcomers were given turns that were taken, and some were 8 to 48 s late. |
| the origin writes the length to a file | Every turn was true. Three spans of 5 s admitted 276 to 280 a second, for a plan of 288. |
| and its spacing, and a visit's 5 s without a check of consent begin with its handshake | Two runs of three held. The third had one span at 277. |
| and the two queues overlap by 0.5 s | In one run, every span had 298 or more. One viewer was let in on time, but had no picture for 5 s. |

A standalone tracker has no disk, and keeps the estimate.
