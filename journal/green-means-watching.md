# Green means that people are watching

**Decided.** One pure function, `judge` in `programs/dashboard/verdict.go`, turns all that is known into a verdict: a level, and a cause and remedy for each thing
that is wrong. The page, the metrics and the log only repeat it. Relays sign reports with keys of their own, and name the viewers whom the census must leave out.

## The problem

The dashboard's colour was the origin's status, which says only that segments are being signed. At 4beecc4:

| what was so | what it said |
| --- | --- |
| The encoder was short of CPU, and dropped 7 s in 30 | "On air", in green, and "100.00%" |
| Nine viewers of ten were queued | "On air", in green |
| Viewers could not connect | "waiting for room" |
| Every viewer was on a relay | 63% of the bandwidth saved |
| The feed was dying | 99.9% saved |
| The page's token was refused | "The origin is not answering" |

The page chose its own colours, the log followed the status, and the guide listed four alerts, so the three could disagree. Nothing knew what the encoder had dropped.

## The verdict

| option | why not |
| --- | --- |
| Add statuses, such as `degraded` | `status` and `/healthz` tell a supervisor whether to restart the origin, and a restart mends none of this. |
| Colour each tile, and add alerts for each | That was the design. Each tile was right by its own rule while the whole was wrong. |
| One verdict, with named causes | Chosen. |

There are four levels because "nobody is watching" is neither good nor a fault. A broadcast with no viewers is grey, so green is never shown on trust.

The dashboard learns of encoders by wrapping the ingest's handler. It sees the feed's name, its `Layermesh-Health` header and the answer, which is all that it needs:
the main encoder is the one whose segment was last taken. The first plan was to ask the ledger whose turn it is, but that knows nothing of refusals or of health.

Members ask each other once a second for what only they have seen. Times are passed as ages, and counted from when the question was sent. Counted from the answer, two members
that echo a sighting would make it fresher by a round trip each second.

### Wrong guesses

- **"Queued, and not for want of room" was taken to mean "cannot connect".** With ten viewers who shared nothing and an origin of two copies, all ten were the origin's own children,
  and it said that up to nine could not connect. They were starved, and had yet to conclude that there was no room. A viewer now counts as unreached only if it also has no parent.
- **Findings about the feed were hidden while off air**, as the same news again. But an encoder on one core at 1080p made a segment only every 3 or 4 s, which is about when the feed counts as stopped.
  "Start the encoder" is the wrong remedy for that, so dropping is now judged off air too.
- **A refused token was to be read from the 401.** A browser may hold that answer while it asks its user for another password. So when a poll fails, the page also asks `/healthz`, which needs none.

## Who may report

[relay-31](bugs/relay-31.md) showed that an origin cannot tell a hidden server of the operator's from a stranger's without something more from the operator.

| option | verdict |
| --- | --- |
| A shared token for relays | Every relay's command line would have to change, and one leak would speak for all. |
| Prove the listed name, by its certificate | A server behind a balancer that ends TLS has none. |
| A key for each relay, which the operator must list | Today's listed relays would vanish from the dashboard. |
| A key for each relay, believed once it is seen at a listed address, or named in `relay_keys` | Chosen. It trusts whom viewers already trust. A hidden server needs a copy of its sibling's key, or a line of settings. |

This replaced the rules that asked a name up to twelve times for each server, and guessed which had restarted. A relay posts to one member, which tells the others.
The origin's visit to a listed address still counts as a report, for a relay that cannot reach the origin's port.

## Each viewer once

A viewer in a full relay's queue goes on calling a tracker, so both counted it ([base-91](bugs/base-91.md)). So did both count every newcomer to a relay for 20 s, and the relay itself passed for a viewer.

A flag in the viewer's Hello would mend only the first, since the newcomer's last Hello came before it knew. Instead the relay names those whom a tracker may have heard lately: itself, its queue,
and those who have reported to it for under 25 s. The census leaves them out. A settled viewer is not named, so a report stays small. In virtual time the queued viewer is now counted twice for 0 s of 60.

## Bandwidth saved

It now compares the one rendition that each viewer shows with all that members and relays send. With the default ladder, that alone takes 40% off what counts as watched.
A small audience that the origin feeds itself saves nothing, and says so: six viewers of a group of three read 0.

The share counts a segment as it is made, since that is when it is sent. The total counts it as it is played, which is exact across a pause. The total is written once a second, with no sync, and the counter
shows only what has been written. Otherwise a crash would make it fall, and Prometheus would take the whole total for new.

## A relay's cores

A relay took on 1,000 Mbps for each core, which WebSockets carry. WebRTC was measured at 279. The mesh now gets 180 Mbps for each core that the port leaves, which is the margin that places have.
That figure was not measured again.

## What was run

Real processes on loopback: three members, two encoders, a relay and six viewers. Each row is one run, with the time from `kill -9` to the verdict at a member.

| killed | verdict | after |
| --- | --- | --- |
| the main encoder | amber, `main_encoder_lost` | 4 s |
| the leader | amber, `member_down` | 4 s |
| the relay | amber, `relay_down` | 7 s |
| two members | red, `no_majority` | 2 s |

Every running member gave the same verdict and the same audience, and all were green again within 12 s of the encoder's and the member's return. An encoder held to one core read "dropped 22.0 s of the last 30".
