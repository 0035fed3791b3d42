# The cost of an arrival

**Decided.** A tracker's sockets have no writing goroutine, and viewers on the census's panel keep their sockets. An arrival takes a fifth to a third less processor time than in 4beecc4,
and 7% fewer bytes. The aims were half the time and 4 kB. **Both were missed.**

## Measurements

These are real, by `TestArrivalCost`: an origin that is its own tracker, 700 arrivals a second for 30 s, and 20 s more of returns. All that the origin used is divided by the arrivals.
The crowd shared its four cores, on a virtual machine that was otherwise full, so compare only within a row.

| | ms, new and 4beecc4 | bytes | sockets an arrival |
| --- | --- | --- | --- |
| an outbox, a parked panel, 16 reads a turn, and fewer questions to the kernel | 3.23, 3.59 | 5,490, 5,710 | 1.18, 1.64 |
| and all the rest below, three times in turn | 2.07, 3.20 | 5,260, 5,690 | |
| | 2.57, 3.29 | 5,270, 5,670 | |
| | 2.70, 3.43 | 5,280, 5,700 | |

The fall in bytes after the first row is not the product's. The crowd had not said which bulletins it held, and so was sent the list of servers with most answers.

The noise was as large as most single changes, so these shares of a profile stand in for what each gained.

| change | before | after |
| --- | --- | --- |
| The panel keeps its sockets, but is introduced to nobody between reports | 1.64 TLS handshakes and proofs | 1.18 |
| The gate asks the kernel about a quiet socket every second, not after each write | 6% | 0.5% |
| Writes go to an outbox, which whoever handled the message sends. A turn covers 16 reads | 9% in turns and the dispatcher | 1.5% in the dispatcher |
| `gobwas/ws` in place of `coder/websocket`, which has two buffers and several channels for each socket | 7% in reading and upgrading | 3% |

## What did not help

- **A larger heap and huge pages**: 2.29 ms with `GOGC=300`, and 2.09 with huge pages too, against 2.07. Two threads in place of four gave 2.03.
- **Reading every socket on a beat of 20 ms**, so that the code would be in the cache: 2.78 against 3.25, in one pair of runs. It added 50 ms to each first answer, and was left out.
- **The first outbox** gained almost nothing, since each write still woke the gate's dispatcher.

## What is left

TLS and the proof are 28% of the time. The kernel's sends, reads and accepts are 17%, and Go's scheduler, collector and stacks 22%. The rest is spread thinly. A message touches
a socket that nothing has touched for a while, so most of it is probably waiting for memory. Halving would take a server with one loop and no goroutine for each socket, and Go's TLS handshake cannot be driven so.

By arithmetic, the 5.3 kB are these:

| | bytes |
| --- | --- |
| TCP, TLS and the upgrade, of which the certificate chain is 2,060 | 3,060 |
| seven relayed signals | 1,100 |
| acknowledgements that find no reply to ride with | 450 |
| three Introductions and a pong | 400 |
| returns on new sockets | 250 |

Go's TLS cannot compress the chain. Even with one contact in place of three, an arrival would cost over 4 kB, and one liar or dead contact would then strand it.
