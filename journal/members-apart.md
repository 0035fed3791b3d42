# Killing the leader's machine in a swarm

**Decided.** With `--members-apart`, each member of a group runs on a host of its own. The last host keeps the encoder, the lone trackers and the record's lines.

**Problem.** A swarm ran every member in one process. A scenario could stop one of them, but killing that host stopped all three, and took the record of the
segments with it. So a swarm could not show what the loss of the leader's machine does to a large audience.

| option | for | against |
| --- | --- | --- |
| Keep one process, and use `origin_loss` | It exists, and repeats | No socket goes silent, and the members never cross a real network |
| Each member notes its own lines, and they are merged at the end | No host is special | The killed member's lines are lost, and it had announced first |
| **Members tell the encoder's host what they announce** | The record survives any member | That host must survive, and `announced_ms` is about 15 ms late |

Only the first and the last were built. Members send a pulse every 50 ms, with what they have sent and whether they lead. The encoder uses that in place of its
probes. A second of silence becomes an `origin_loss` in the record, dated at the last thing heard. It is the leader's if that member had been the first to announce
the last segment, which is also how the score decides.

The encoder sends only a segment's number, since a member can make the same layers from the run's secret. The video does cross the network between members, in the ledger.

**Not done.** A scenario's own faults of the origin are refused in this mode: `pick` needs to know who leads, and no member's process knows that of all.

## What the rehearsal found

With 600 viewers on ten hosts, the leader's host and the host that gathers the record were silenced at halftime. The record had no violation, nobody was under 99%, and efficiency was 0.822.

A short rush then scored 0.71 in a swarm, and 0.81 in the simulator. Bisection led to the change that cut the pacer's standing queue from 25 ms to 15. A swarm's timers are up to 10 ms late,
so a sender found less in the queue than the pacer needs to see vanish before it raises its rate. These are of 260 viewers who came in 15 s, scored from 30 s, one run each:

| standing queue | 15 ms | 20 ms | 25 ms | **15 ms and twice the timers' lateness, up to 25** |
| --- | --- | --- | --- | --- |
| efficiency | 0.722 | 0.791 | 0.812 | **0.821** |

The simulator's timers are never late, so it cannot show such a fault. Run a swarm after changing the pacer.
