# Several channels in one origin

A channel is a whole broadcast under `/channels/NAME/` at every server, and in a folder of that name. The channels share ports, a key and an upload, which is divided by weighted max-min fairness on what each could use.
The core gained `Seeder.SetUpload` and `Door.Favour`. Neither is called at a server with one channel, or by the simulator.

## The problem

Two overlapping matches needed two origins, each with a fixed half of the uplink, and only one could have port 443. The origin was one `Server` of 5,500 lines that every file reached into, so it could hold only one broadcast.
It is now packages that each own their state. A `Channel` joins them together, and a `slot` starts that again when it fails.

## How a request finds its channel

| option | result |
| --- | --- |
| Ports, a key and a settings file for each channel (cf260e37) | Worked, but needed a firewall rule, a tracker, a relay and a CDN rule for each. |
| The stream's tag in the tracker's path | Not built. The transport, the page's first script, reports, `/healthz` and the doctor would each have had to learn it. |
| **A longer address for each channel** | Chosen. Addresses could already have a path, so no viewer changed. Objects and HLS already had the tag in theirs, so a CDN needs no new rule. A browser downloads the player once for each channel. |

Members name the channel where TLS has the server's name, so each channel keeps its own lanes, and one's video cannot hold up another's heartbeats. The main channel sends none, as before.

A key derived for each channel would have made two channels' names unable to collide. One key was kept, because a tracker or relay can then check an invitation with the link that it has. Every other channel's broadcast has drawn letters in its name instead.

That has two costs. A copy of a channel's folder is the same broadcast, and the origin signed one number in both; it now runs a broadcast under another channel's name only if no other folder has had it. And the name is all that an unlisted link has left to hide.
Eight letters were 40 bits, which can be tried offline against the digest in a relay's `/healthz`, so sixteen are drawn. An unlisted main channel that the operator named is refused beside others. Hiding the others too would not have helped, since their viewers have the key.

Trackers and relays are told of channels by a signed POST every 2 s. A bulletin in the mesh was not built: it would have told every viewer of the unlisted channels, and made all depend on the first.

## Two servers, one pair of UDP ports

A relay and an origin have a connection for each channel between the same two ports. The mux tried only an address's oldest and newest connection, and gave every handshake packet to the newest.
It now tries those two of each stream. The side that offers shakes hands with one certificate at a time, and waits at most 2 s for its turn. A UDP port for each of a relay's streams would have been simpler, but could not be forwarded by one rule.

## The upload

These are from cf260e37: single runs of real processes on a 6 Mbps uplink, with a ladder of 200, 300 and 500 kbps, and viewers who share nothing.

| option | result |
| --- | --- |
| Fixed halves | With one live match, four viewers took 2.2 Mbps and two layers, against 4.3 Mbps and three when shared. |
| One token bucket under both seeders | Not built. A seeder would read the wait as a congested uplink, and drop children. |
| Shares by what each has lately sent | Not built. Children choose layers that fit the share, so a channel that is short does not look it. |
| Shares by the number of children, every base first | Let 15 viewers and 3 all play. But anyone can pose as children, and so take half of another channel's part. |
| **Shares by the number of children, by max-min fairness** | Chosen, with `upload_share` for a match that is known to be bigger. No channel's audience can take from another's part. |

The public port is paid for before TLS says whose connection it is. Charging its bytes evenly would let a rush on one channel push every other down to its reserve of three copies. So each lends by its part of the recent requests and joins, and at least a tenth of what it can spare.

As built, in one run of real processes: three channels on 6 Mbps, two of them with a real encoder and three viewers who share nothing, and a relay. By the kernel's count the origin sent 5.45 to 5.50 Mbps in each 10 s.
While six loops fetched one channel's page, its viewers fell to the base, and the other's kept their layers. Nobody skipped, then or when the origin was killed and restarted.
In another, with a group of three, a tracker and a relay, each was killed in turn and a member was replaced. No viewer of either channel skipped or lost a layer.

## The door

A browser's knock cannot name a stream, so a port has one queue. In the door's model (`core/door/streams_test.go`), one stream is offered three times the door's rate for 40 s, and another's viewers come from the tenth second:

| the other stream's rate | its longest wait in one queue | with `Favour` | the crowd's longest wait, before and after | the crowd's turns that were put off, of 43,636 |
| --- | --- | --- | --- | --- |
| 0.02 of the door's | 96 s | 0.4 s | 97 s and 97 s | 0 |
| 0.1 | 100 s | 1.6 s | 100 s and 101 s | 2,203 |
| 0.3 | 108 s | 1.9 s | 108 s and 119 s | 25,191 |
| 0.4 | 112 s | 3.1 s | 112 s and 127 s | 31,557 |

The model at first forgot whoever was refused at their turn, which made room for the rest, and gave 2.5 s and 2,102 at 0.3. Once they called again, as viewers do, the other stream waited 4.3 s there, and 6.2 s at 0.4.
Turns that had been put off filled the door, and were not put off again. Each early turn now leaves a gap among those too.

A reservation does name its stream. If that stream's own clock is 3 s or more before the quote, the door books that earlier turn and answers, and the viewer knocks once more to hear it. The crowd's reservations go unanswered, so it costs them nothing.

A door for each stream was not built. Every waiting viewer would have had to knock twice, which doubles what a queue costs the port. A call by TCP is refused before it can name a stream. One that is let in to be told its turn has named it by then, so that turn is favoured too. Which calls are told is still the same for every channel.

## What is the origin's, and what is a channel's

Independent tests of release 0.5 lost recordings and published links by plain edits of the tables. Members and servers were kept once for each channel, and whether the main channel was to run was read from a file's presence.
None of these options has numbers, since they differ in what they can lose, and not in speed.

| a change of members, while a channel is not running | result |
| --- | --- |
| Keep its ledger and archive running, with no ports | Not built. A removed channel has no settings to run them on, such as its `archive_gb`. A member where it is off could lead it while the others have it on. And `off` is how an operator frees a folder that is broken. |
| Let it take the new members when it returns | Not built. Its video left with the old ones. |
| Refuse only to retire a member that answers | Not built. Stopping the old member first is a usual order of work. |
| **Refuse, with its name** | Chosen. `--without` is for a dead member that must be replaced in a match, when no restart is safe. |

| whether the main channel runs with no table | result |
| --- | --- |
| Only if there are no tables | Not built. Adding a first table to a running broadcast would end it. |
| Run it on its last table | Not built. The operator meant to remove it. |
| **Record its table at each start** | Chosen. |

Named channels' archives were not moved under `archive/`, where the manual had put a second disk. Backups of `channels/NAME` would then have had no video, with no word, and a rename would have needed two moves. The manual now names each channel's own.
