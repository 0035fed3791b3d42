# A census that an operator can trust

**Decided.** The census is a random panel of at most 2,000 viewers, who report to the origin's tracker every 7 s on sockets that stay open. A keyed
hash of its address decides whether a viewer is on it, and every seat weighs the same. That makes the figures prompt at a fixed cost, and gives a
liar one vote.

**Problem.** [The old census](tracker.md) weighed each Hello by the absence that it claimed, so one packet took the base on time to 0.004. Newcomers
were counted by head until their first appointment, up to 17 minutes after they had left. And a viewer reported a slow average that stood still while
nothing fell due, so the dashboard said 100% in a blackout. It now reports only what is on its screen.

**Options.** Only the last was built.

| | why not |
| --- | --- |
| Everyone reports every 7 s | 28,600 Hellos a second at 200,000. |
| Weigh returns by the absence that the tracker itself recorded | It stops the forgery. But the 200 returns a second are booked ahead, so they show a departure only as a gap, and know nothing of who came since. |
| Viewers draw their own lots, or the hash is public | Liars who are 1% of 200,000 could take half of the seats. |
| Each tracker counts its own, and the origin adds them up | A liar counts once at each, and so does every honest viewer that tries them all in a blackout. |
| **One panel, by a secret that the origin shares with its trackers** | |

Two things follow from sampling. A panel cannot grow at once, since those it lacks are away: so a rank counts only when its last absentee is due
back, and meanwhile the dashboard shows a wider margin. And a restarted tracker would take the returning panel for the whole audience: so viewers
quote the rank that it counted from, and once 500 are back it believes the median of the 101 highest ranked. When it asked as soon as 101 were
back, a hundred liars had an audience of 131 sampled, and read as 139.

**Results.** Simulated, the tracker alone, the worst of seeds 1 to 50: `go test ./internal/tracker -v -run 'Census|Liar|Blackout|Fresh' -seed N`.

| | worst |
| --- | --- |
| the count of 200,000, from 10 s after the last arrives or a tracker restarts; one to three trackers | 6.0% out |
| from 22 s after 30% leave, for 25 minutes | 7.6% out |
| 100 viewers, and then 70 | exact |
| 1% of liars: the audience, the base on time | moved by 1.71%, 1.71% |
| base on time 1 s into a blackout, and after 10 s | under 0.95, and 0 |
| Hellos a second: the panel, all other returns | 285, 200 |

One seed of the 50 failed a test: among 20,000 it put 5,000 queued viewers at 5,793, where the test allows 15%. A part of the audience is counted less
exactly than the whole. With 6,000 simulated peers the count was 6,115; 20 s after 1,800 crashed it was 4,302; and 4 s after the origin came
back from a 15 s crash it was 4,295.

**Left.** A report is of one segment in seven, so among a handful of viewers a single skip may be missed, or shown for 7 s. Whoever makes up addresses
makes up viewers. A viewer that cannot reach the origin's tracker is not counted. In a rush the pool of sockets turns over faster than the panel reports,
and each report then costs a new connection.
