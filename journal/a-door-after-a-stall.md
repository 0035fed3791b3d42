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
