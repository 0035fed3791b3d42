# Small origins

**Decided.** Three things that were fixed numbers now follow the origin's upload: how many viewers may be given every contact at once, how many handshakes
the gate lets in between two rounds of messages, and how many children the seeder keeps. The lab's tracker now waits at its gate as the real one does.

**Problem.** In explorer seeds 3001324, 3001642 and 1000621, origins of 0.5 to 0.9 Mbit/s sent under one copy of the stream, or none. Was that the product, or the lab?

**Both.** The real gate holds back every write, and first charges all the UDP that is not video. The lab's held back only new sockets, so there
the tracker could take seeding's reserve, which the real one cannot. With that mended, seeding kept its 1.3 to 2.6 copies, but *more* seeds failed: the lab had been
the kinder. The tracker's queue grew to seconds, handshakes timed out in it, and the stranded asked again, for twelve more contacts each.

Simulated, on the first 300 seeds from 3,000,001 that draw the `webrtc` wire and an origin under 1.5 Mbit/s. Each row adds to the last.

| | seeds that fail |
| --- | --- |
| the old lab | 22 |
| the lab's gate like the real one | 52 |
| handshakes in a round take 0.1 s, where they were always 32 | 47 |
| a surge begins after 10 visits, not 200 | 41 |
| the stranded count towards it, as newcomers do | 37 |
| the children's adverts and manifests may take 15% of the upload | **27** |

Counting every Hello towards a surge gave 25, but would keep a large audience's tracker in one for good. On that, two contacts in a surge gave 23, and
two with at least 8 children, not 12, gave 22: too little to tell from chance. One contact gave 31. Without the first rule, the last row was 37.

On 400 such seeds from 4,000,001, which were not tuned on, 55 failed before the three changes, 5 of them with a violation, and 22 after, with one
(4006783, [since mended](pause-detection.md)). The count was the same once a surge had been made gradual. The old lab failed 20, with none. Of 500 seeds of every kind from 5,000,001, 8 failed in the old lab and 5 now.

**Not mended: 1000621,** which still collapses, with violations. Its 288 viewers leave a tracker about 130 kbit/s, beside the upkeep of twelve children at four
segments a second. Their TLS handshakes alone take a minute of that. No setting of these rules brought the base above 0.22; it needs a tracker elsewhere.
Seed 3000744 had been blamed on the tracker too, which sends 1 kbit/s there: three of its eight viewers stayed queued. That was [a stale vote](rule-ablation.md).
