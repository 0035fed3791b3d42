# Tracker load, and counting the audience

**Decided.** Viewers return to a tracker by appointment, 200 a second in all, whatever the audience. The operator's census is a random panel of at
most 2,000, chosen by a keyed hash of their addresses, who report every 7 s on sockets that stay open. So the figures are prompt at a fixed cost, and
a liar has one vote.

**Superseded in part** by [signed-servers](signed-servers.md): the panel now reports to any tracker, and every member of a group keeps the census.

**Problem.** A newcomer needs live addresses and the time, and the operator needs to know how the audience fares. But the tracker shares the origin's
uplink and dies with it, so it can afford neither frequent word from everyone nor a memory that matters.

## Appointments

A tracker alone, with viewers who arrive over a minute. The first row is 3545051 with `returnRate` at a million, and its answers would take over a
quarter of a 60 Mbit/s uplink.

| Hellos a second, once all have come | 2,000 viewers | 20,000 | 200,000 |
| --- | --- | --- | --- |
| everyone returns every 10 to 20 s | 137 | 1,378 | 13,790 |
| **appointments, at 200 a second in all** | 137 | 199 | 200 |

Among 200,000 a viewer is then heard every 17 minutes, may drift by 0.1 s, and can be told nothing between. A tracker that planned the mesh was not
built: it never sees a crash, and neighbours can name each other.

## The census

| option | verdict |
| --- | --- |
| Weigh each Hello by the absence that it claims (superseded) | One packet took the base on time to 0.004. Viewers reported a slow average, so the dashboard said 100% in a blackout. We guessed that it trailed by seconds, as it did at its test's 8,000 viewers; at 3545051 a crowd of 200,000 read 20,602 after two minutes, 55,708 after five and 112,611 after ten |
| That, and count newcomers by head until their first appointment (superseded) | The crowd read 200,402, 200,029 and 200,210, but leavers counted for up to 17 minutes, and a queue showed late. With 2,000 real peers standing for 40,000 (`base-only`, `returnRate` at 10) it went from 74 to 88% under the truth to within 16% in the first 100 s, and read 22% over after halftime |
| Everyone reports every 7 s | Not built: 28,600 Hellos a second at 200,000 |
| Weigh by the absence that the tracker recorded | Not built: returns are booked ahead, so show a departure only as a gap, and nothing of who came since |
| Viewers draw their own lots, or the hash is public | Not built: 1% of 200,000 could take half of the seats |
| Each tracker counts its own | Not built: a liar counts at each, and so does an honest viewer in a blackout |
| **One panel, by a secret that the origin shares with its trackers; each reports what is on its screen** | Below |

Two things follow from sampling. A panel cannot grow at once, since those it lacks are away: so a rank counts only when its last absentee is due
back, and meanwhile the dashboard shows a wider margin. And a restarted tracker would take the returning panel for the whole audience: so viewers
quote the rank that it counted from, and once 500 are back it believes the median of the 101 highest ranked. When it asked as soon as 101 were
back, a hundred liars had an audience of 131 sampled, and read as 139.

**Results.** Simulated, the tracker alone, the worst of seeds 1 to 50: `go test ./internal/core/tracker -v -run 'Census|Liar|Blackout|Fresh' -seed N` (now `LAYERMESH_SEED=N`).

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
makes up viewers. A viewer that cannot reach the origin's tracker is not counted. In a rush the pool of sockets turns over faster than the panel
reports, and each report then costs a new connection.
