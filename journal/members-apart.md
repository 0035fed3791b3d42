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
