# Kick-off: 1,100 joins a second through one origin

**Decided.** Arrivals may borrow all of the origin's upload but three copies of the stream, and in a rush a tracker names three contacts, not twelve.
Each contact becomes a handshake that the tracker relays, and those were nearly half of a visit. A visit now costs 4.5 kB, and 1,100 a second fit in
45 Mbps. [One greeter](one-greeter.md) has since replaced the three.

## Where a visit goes

Real: IP bytes from the origin's TCP port, for the generator in `internal/lab/e2e/stranger`, with a chain of 2,075 bytes.

| | first visit | census return, on a new socket |
| --- | --- | --- |
| twelve contacts, 250 arrivals a second | 8,010 | 2,020 |
| three contacts, 700 a second | 4,630 | 1,650 |
| and acknowledgements that wait for the reply | 4,490 | 1,580 |

All three rows already decline post-quantum keys (1,088 bytes), leave out candidates that the recipient would ignore (46 bytes a signal), and close
with one packet. Go's TLS cannot compress certificates, so the chain is half of what is left.

Fewer contacts cost little. These are simulated, with `sim NAME --viewers 1000 --seed 5` and the threshold lowered so that arrivals make a rush.
Nobody fell under 99%.

| twelve contacts → three | efficiency | first picture, median | 99th percentile |
| --- | --- | --- | --- |
| `cup-final` | 0.936 → 0.935 | 1.35 → 1.55 s | 2.15 → 2.15 s |
| `rough` | 0.906 → 0.905 | 1.75 → 1.75 s | 2.35 → 2.55 s |
| `base-only` | 0.827 → 0.818 | 6.15 → 6.15 s | 6.75 → 6.75 s |

When 11,000 joined a `base-only` mesh of 2,000 in 10 s, with 15% of pairs unreachable, dials through the tracker fell from 7.8 a viewer to 4.0. That
mesh failed either way, and a little worse with three: 3,517 viewers under 99%, against 3,027.

**Between three and twelve.** The first rule had only those two numbers, and changed at 333 arrivals a second. The halftime of a cup final brings 500, so at 200,000 every newcomer had three, and the median
first picture was 2.25 s. A tracker now gives as many as fit in two fifths of its upload: six at 500 a second, and three from 650. That brought the median to 2.08 s, while efficiency went from 0.834 to 0.831, on another seed and after other changes.

## The crowd

Real, with `make kick-off`: 66,000 browsers in 60 s and 30 `watch` processes, on 14 cores that other work shared. The origin took about four cores and
450 MB.

| run | introduced | wait, median and longest | base missed | most in 5 s, by the kernel |
| --- | --- | --- | --- | --- |
| ECDSA chain | all | 2.6 s, 11.5 s | none | **61.1 Mbps** |
| RSA chain, which fills the 48 Mbps | all | 2.6 s, 23.8 s | none | **61.2 Mbps** |
| ECDSA, once the seeder too went by the kernel's count | all | 0.00 s, 0.09 s | none | 52.7 Mbps |
| with the seeder's full share, at 39a0cc4 | all | | none | **60.3 Mbps** |
| aiming at 98.5% of the limit, at fa81884 | all | 3.1 s, 29.9 s | none | 59.5 Mbps |

In the first two the gate kept to its 48 Mbps within 1%, and the seeder did not count WebRTC's headers. In the third, seeding took only 6 to 11 Mbps.
In earlier runs the origin, the crowd and the viewers had one share of a busy CPU between them. Four of those five introduced under half of the crowd.
The worst introduced 32 of 33,000, and most of its viewers missed a base segment or two.

Offered 2,000 a second for 20 s, an origin admitted about 1,300 a second, and all within 22 s.

**Those who wait work it out for themselves.** To tell a browser anything takes a TLS handshake, which is most of the cost of letting it in. So a
viewer whose socket is slow to open says that it is waiting its turn. It says the same if the tracker's packets are being lost.

## The page

| the player's WebAssembly | kB |
| --- | --- |
| gzip | 1,241 |
| gzip, with its data segments joined | 1,155 |
| **brotli at quality 10, likewise**, in 7 s | 898 |
| at quality 11, in 16 s | 870 |

Turning off inlining saved 5%, and was not worth a browser's CPU. Browsers accept brotli only over https, so gzip stays for the rest: the whole page
is 0.93 MB or 1.19.
