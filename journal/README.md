# Journal

Each file is one decision. It opens with what was decided and why, then gives the problem, the options with their numbers, and what failed. It may name code that has since gone:
[the architecture](../docs/developers/architecture.md) says how things stand, and defines the words.

Entries about a single bug are in [bugs/](bugs/README.md). Long tables of past runs are in [runs/](runs/README.md).

The code, the tests and this journal were written by language models. Where an entry speaks of an author, or of an independent check or
review, that was a model too.

If you read only three, read [packet-overhead](packet-overhead.md), [quality-selection](quality-selection.md) and [request-priority](request-priority.md).

## About the figures

Unless an entry says otherwise, a figure is from one simulated run on seed 1, made while tuning, often of uncommitted code. Differences in efficiency under about 0.01 are noise.
[docs/developers/lab.md](../docs/developers/lab.md) defines the figures, and [docs/results.md](../docs/results.md) has the current ones.

- A scenario's *short form* has `ramp_s = 20`, `score_from_s = 50` and `duration_s = 110`, with its events twice as close together and
  halftime at 60 s. Small runs often had a weaker origin or a shorter delay as well, so that a block has nearly as far to go as in a large one.
- *Hard runs* are scenarios that had failed in [the fault explorer](fault-explorer.md#what-it-found), each run several times with slightly
  different round trips.

## The mesh

| entry | decision |
| --- | --- |
| [deterministic-core](deterministic-core.md) | The simulator, the native viewer and the page run the same state machines. |
| [viewer-parts](viewer-parts.md) | The viewer is a coordinator over parts that own their state. |
| [pull-versus-push](pull-versus-push.md) | Viewers request each block. Standing requests carry manifests, and the first hops at a short delay. |
| [the-race-for-the-base](the-race-for-the-base.md) | The base travels on granted lanes where both time and upload are short. Elsewhere they lost to pull. |
| [mending-the-base](mending-the-base.md) | Broken lanes are mended at the top, a full uplink is noticed sooner, and a late mesh puts out only what it lacks. |
| [a-share-of-the-lanes](a-share-of-the-lanes.md) | Reach is a child's own word, so it wins no more than a share of a parent's lanes, and never all of a stripe's roots. |
| [acting-on-news](acting-on-news.md) | A viewer asks when news arrives, and finds its uplink's rate from bursts. |
| [a-thin-top-layer](a-thin-top-layer.md) | Fast viewers feed each other on standing requests, urgent blocks interrupt others, and uplinks keep a shorter queue. |
| [a-creeping-queue](a-creeping-queue.md) | A busy uplink rests now and then, so that its children do not mistake its queue for distance. |
| [a-longer-path](a-longer-path.md) | A steady lateness of a parent is added to its round trip. |
| [patient-requests](patient-requests.md) | A request that is in no hurry says how long it can wait, which halves the refusals. |
| [small-messages](small-messages.md) | At a long delay, blocks are asked for in pairs, and upper layers wait longer and are asked for only once. |
| [block-size](block-size.md) | Blocks are short in the base and long at the top, under one signed manifest. |
| [mesh-degree](mesh-degree.md) | Children are in proportion to upload, and parents about equal for all. |
| [walled-in](walled-in.md) | A viewer behind a strict NAT says so, is told of those whom it can reach, and starts with more in hand. |
| [near-first](near-first.md) | A site fetches as one viewer, and a viewer keeps two parents outside its provider. |
| [request-priority](request-priority.md) | Rare blocks go first while young, and common ones when old. The base no longer waits: see [base-4](bugs/base-4.md). |
| [quality-selection](quality-selection.md) | Neighbours agree on a rate from the measured supply, in a way that lies cannot pile up in. |
| [a-ladder-that-holds-still](a-ladder-that-holds-still.md) | It tells a plunge from a drain, hears a small audience at once, and gives a rich one's narrow downloads a middle rendition. |
| [a-ladder-that-follows](a-ladder-that-follows.md) | The origin sizes the renditions to the supply and the downloads that the census reports. |
| [time-in-hand](time-in-hand.md) | A shock costs the top layers that the time in hand requires, and lateness acts on the tide at once. |
| [the-last-viewers](the-last-viewers.md) | A late base is waited for until it is nearly due, and a tight mesh no longer makes a poor corner of its first viewers. |
| [a-computer-that-stalls](a-computer-that-stalls.md) | A viewer leaves out the time for which it was away, and keeps more in its uplink when its timers are late. |
| [a-deep-mesh-keeps-missing](a-deep-mesh-keeps-missing.md) | Repeated misses of old blocks lowered a ceiling on the load. The next entry replaces that. |
| [a-load-that-holds-still](a-load-that-holds-still.md) | At a short delay a slow trim finds the load, those who share go first, and a deep mesh quickens its first hops. |
| [lopsided-upload](lopsided-upload.md) | Parents that lack the upper layers count for what they deliver, carry the lower ones, and pass on a few blocks. |
| [the-explorers-failures](the-explorers-failures.md) | Members share out their children, and no order of blocks saves a backlog with a second left. |
| [after-an-outage](after-an-outage.md) | The backlog leaves ahead of the stampede to the tracker, and the tide falls gently. |
| [three-seconds-from-the-camera](three-seconds-from-the-camera.md) | Short segments, a short look-ahead, and a timetable that is not set by the encoder's start. |
| [connections-outlast-a-restart](connections-outlast-a-restart.md) | A restarted origin goes on with its children's old keys, and has video flowing in three round trips. |
| [scarce-layers](scarce-layers.md) | The few parents that hold a top layer are spared the lower ones. |
| [idle-rules](idle-rules.md) | Rules of the seeder, the tide and quality were switched off in factorial designs, and the idle ones deleted. |
| [steady-quality](steady-quality.md) | At a short delay the last blocks of a layer are rescued, and a viewer that keeps changing quality stays down for a while. |
| [published-schedulers](published-schedulers.md) | What we took from PRIME, min-cost flow and CoolStreaming, and how they fare here. |
| [ablation](ablation.md) | Mechanisms are judged by near misses, as well as by the score. |
| [rule-ablation](rule-ablation.md) | Each of the viewer's 155 rules was switched off, and 25 are gone. |

## The network

| entry | decision |
| --- | --- |
| [webrtc-transport](webrtc-transport.md) | Addresses are keys, signals are fields, and SCTP has a least window. |
| [later-versions](later-versions.md) | Any message may have additions that a reader skips, and the later of two nodes judges whether they can talk. |
| [packet-overhead](packet-overhead.md) | Adverts ride with data, and blocks leave in paced slices. |
| [native-stack](native-stack.md) | One loop reads and writes in batches, over an SCTP of our own, and wakes on a beat of 4 ms. |
| [a-long-beat](a-long-beat.md) | A viewer with time in hand wakes once in 16 ms, and knows how long each frame waited. |
| [packet-size-and-consent](packet-size-and-consent.md) | Packets begin within 1,200 bytes and probe with data, and only a returned secret renews consent. |
| [bandwidth-estimation](bandwidth-estimation.md) | Rates are measured by one-way delay. |
| [download-window](download-window.md) | One window of bytes limits what a viewer asks for, and the simulated download drops packets. |
| [upload-limit](upload-limit.md) | A native viewer's limit is kept by a shaper under every packet. |
| [congested-uplinks](congested-uplinks.md) | A viewer whose requests queue in its own uplink stops dialling and serving. |
| [partition-recovery](partition-recovery.md) | Idle viewers invite strangers until shares are even. |
| [full-parents](full-parents.md) | A viewer with upload to spare does not turn away one that needs it. |
| [whose-link-is-narrow](whose-link-is-narrow.md) | A sender tells its children's narrow links from its own. |
| [a-narrow-download-knows-it](a-narrow-download-knows-it.md) | A queue that all parents meet is the viewer's own, so it looks for no more of them. |
| [dropping-a-backlog](dropping-a-backlog.md) | A tight mesh gives up a backlog that it could not repay, and a refused request gains priority. |
| [blocks-perish](blocks-perish.md) | A transport gives up a slice after 1.5 s, so a fallen uplink is not filled with resends. |

## The origin, and the time

| entry | decision |
| --- | --- |
| [segment-storage](segment-storage.md) | One synced file a segment, and even due times. |
| [the-ledger](the-ledger.md) | A group commits before it signs, and a member catches up before it votes. |
| [a-hundred-thousand](a-hundred-thousand.md) | What depth, and a long rush at the origin, cost the new mesh. |
| [real-power-cuts](real-power-cuts.md) | Whether a group on real disks loses anything that it acknowledged when their power is cut. |
| [members-link](members-link.md) | Members prove themselves with the broadcaster's key, over mutual TLS. |
| [bad-lines-and-stale-answers](bad-lines-and-stale-answers.md) | Followers replace a leader on a slow connection, a read waits for a majority, and viewers repeat their last report. |
| [fresh-reads](fresh-reads.md) | A member answers only after raft's ReadIndex has shown that it is up to date. |
| [fit-members](fit-members.md) | A member counts only if it can save, keeps up, and has the same settings. |
| [orders-happen-once](orders-happen-once.md) | Each order has an ID and an end, and names the state that it is for. |
| [a-match-is-whole-only-by-proof](a-match-is-whole-only-by-proof.md) | A match ends by its frames and is sealed, and a restored log learns only from the archive. |
| [take-overs](take-overs.md) | A standby's segment goes out only if the broadcast has not had the moment that it shows. |
| [running-a-group](running-a-group.md) | Two settings, a pipe for the secrets, and commands for every change. |
| [as-is-streams](as-is-streams.md) | A broadcaster's own files are read as two viewers, locked with their own last bytes, and carried by swarms that are replaced and never mended. |
| [the-lock](the-lock.md) | A file's key is made from its own coded picture and its ETag, and the encoder reads with two viewers' tokens. What that cannot find is proved. |
| [a-guest-at-the-cdn](a-guest-at-the-cdn.md) | The encoder checks for a doubtful file under an address of its own, keeps to a budget, hashes names that may be secret, and wants a hash in the ETag. |
| [channels](channels.md) | Several broadcasts share one origin's ports, key, upload and door, each under an address of its own. |
| [signed-servers](signed-servers.md) | The list of servers is signed and spreads through the mesh. Every member seeds, tracks and keeps the whole census. |
| [a-pause-is-a-promise](a-pause-is-a-promise.md) | A viewer is `off_air` only on the origin's signed promise. |
| [clock-sync](clock-sync.md) | A viewer keeps bounds on the time, and never guesses. |
| [one-clock](one-clock.md) | A viewer goes by the time that most sources agree on, and never guesses. |
| [limits-of-the-origin](limits-of-the-origin.md) | Why the origin's limits are limits. |

## Crowds, and too little upload

| entry | decision |
| --- | --- |
| [a-place-before-a-picture](a-place-before-a-picture.md) | A newcomer has a place on trust, and a picture only on evidence. Until then it gives up what is late. |
| [places](places.md) | Parents serve placed viewers first. A newcomer asks on standby until the cover includes it. |
| [first-picture-in-the-mesh](first-picture-in-the-mesh.md) | A first picture is handed over as soon as it may be played, and a tight mesh goes back half way for it. |
| [rushes-and-queues](rushes-and-queues.md) | A newcomer goes by its own parents and not by stale votes, and nobody dials in vain. Which rules of neighbours and admission earn their place. |
| [young-blocks-first](young-blocks-first.md) | In a tight mesh, a common block gains priority only from 0.4 of the delay, so an overloaded mesh no longer falls behind. Stricter admission lost. |
| [kick-off](kick-off.md) | In a surge a tracker names as few as three contacts, and borrows the origin's upload. |
| [lone-trackers](lone-trackers.md) | Newcomers go to one standalone tracker each. It keeps a sample of older visitors, or the mesh would grow as a chain. |
| [a-visit-by-udp](a-visit-by-udp.md) | A viewer visits a tracker by a data channel to its UDP port, for a third of the bytes. |
| [the-door](the-door.md) | A tracker admits only what it can finish, and gives everyone else a turn. |
| [one-queue-at-the-door](one-queue-at-the-door.md) | Pacing the door by the mesh lost to giving the first thousands of a rush four contacts. |
| [one-greeter](one-greeter.md) | In a rush a newcomer is given one contact, and hangs up. Why no offers are parked, and why the door does not follow the mesh. |
| [cost-of-an-arrival](cost-of-an-arrival.md) | Where a tracker's bytes and CPU time go, and what cut them. |
| [small-origins](small-origins.md) | Contacts, handshakes and children are in proportion to the origin's upload. |
| [audience-census](audience-census.md) | Viewers return by appointment, and a secret random panel is counted. |
| [non-sharing-viewers](non-sharing-viewers.md) | Their handshakes have an allowance. |
| [a-base-with-little-time](a-base-with-little-time.md) | A base with little time. |
| [a-sudden-crowd](a-sudden-crowd.md) | A sudden crowd takes no places that it would lose. |
| [a-door-after-a-stall](a-door-after-a-stall.md) | Nobody is let in to wait for over 2 s, and turns outlast a restart. |
| [own-servers-at-the-door](own-servers-at-the-door.md) | An origin or relay shows a signed token before TLS, and a CDN is known by its address. Either earns only a handshake. |
| [a-turn-for-each-viewer](a-turn-for-each-viewer.md) | A pass names its turn, the door holds turns while it is away, and nobody is put off more than twice. |
| [what-a-host-and-a-mesh-can-take](what-a-host-and-a-mesh-can-take.md) | The door measures its CPU, and a newcomer to a tight rush gives before it takes. How arrivals stand against their targets. |
| [lateness-and-places](lateness-and-places.md) | Lateness and places. |
| [shown-capacity](shown-capacity.md) | Capacity that has been shown. |

## Liars and floods

| entry | decision |
| --- | --- |
| [one-order-of-blocks](one-order-of-blocks.md) | The origin seeds in one order, on standing requests, and owes its relays the base. |
| [origin-seeding](origin-seeding.md) | The origin's children tell it which blocks they cannot find. |
| [new-segments-share](new-segments-share.md) | New segments are sure of a share of a large origin's upload, whatever children claim. |
| [origin-children](origin-children.md) | Half of its places go by length of service. |
| [request-floods](request-floods.md) | High priority uses up a child's fair share. |
| [manifest-withholding](manifest-withholding.md) | A slow parent is discredited by any prompt answer. |
| [sybil-contacts](sybil-contacts.md) | A stranded newcomer is given contacts that others vouch for. |
| [shares-by-source](shares-by-source.md) | The origin's children, downloads of the player and the admin port are shared by source too. |
| [tickets](tickets.md) | A JWT over the viewer's key, checked in the handshake by the origin's time. |
| [public-port](public-port.md) | One gate shares the port among sources, by the kernel's count. |
| [access-has-a-holder-and-an-end](access-has-a-holder-and-an-end.md) | Access has a holder and an end. |

## Video

| entry | decision |
| --- | --- |
| [renditions](renditions.md) | Each layer is a whole H.264 rendition. |
| [a-picture-worth-its-bits](a-picture-worth-its-bits.md) | The encoder chooses its own effort, replaces an ffmpeg to change a rate, and ends each segment on an anchor. |
| [key-frames](key-frames.md) | Segments share key frames above the base. The manifest says what each layer needs, and HLS lists a group as one segment. |
| [go-owns-the-bytes](go-owns-the-bytes.md) | The encoder takes the feed apart itself, and ffmpeg only decodes. |
| [passthrough](passthrough.md) | An existing ladder is cut at key frames and matched by timestamps, with no encoding. |
| [what-the-bytes-mean](what-the-bytes-mean.md) | No reader goes by where a packet was cut, or by which copy of a playlist came last. |
| [timed-data](timed-data.md) | SCTE-35, ID3 and date ranges travel as boxes in the base layer. |
| [second-commentary](second-commentary.md) | Further audio tracks are signed with the segment, and served by relays and the CDN. |
| [commentaries-and-subtitles](commentaries-and-subtitles.md) | The encoder finds both by itself. Subtitles ride in the base, and no commentary may hold up a picture. |
| [one-reader-of-ladders](one-reader-of-ladders.md) | Encoding and passthrough share one reader, whose followers hold a track and not an address. |
| [a-rate-that-changes](a-rate-that-changes.md) | The broadcast keeps the frame rate that its feed has mostly had. |
| [keeping-the-place](keeping-the-place.md) | Each stage of the feed knows its place. |
| [one-timeline](one-timeline.md) | Every track is put on the pictures' clock, with its jumps taken out, before a decoder sees it. |
| [tracks-by-what-they-are](tracks-by-what-they-are.md) | A track is known by its ID, language and role, and silence is the answer in any doubt. |
| [holes-by-the-sources-clock](holes-by-the-sources-clock.md) | Whatever lies between two frames that go out is a hole. |
| [the-feeds-clock](the-feeds-clock.md) | The feed's limits run on a clock that stands still, in tests, while ffmpeg works. |
| [when-a-picture-was-made](when-a-picture-was-made.md) | Each picture knows when it was made. |

## CDNs, relays and HLS

| entry | decision |
| --- | --- |
| [cdn-parent](cdn-parent.md) | A CDN finishes what the mesh leaves, and the mesh aims as if there were none. |
| [cdn-ranges](cdn-ranges.md) | A viewer asks a CDN for two ranges of one object, in place of each layer and block. |
| [slices](slices.md) | A CDN's files travel in slices, and those who share buy their part first. |
| [the-cap](the-cap.md) | A CDN fetches from a secret path. Its cost is counted by the census, and capped by a signed allowance. |
| [relays](relays.md) | A relay's HLS follows from what was signed. Its standing in for the origin is superseded. |
| [relay-over-https](relay-over-https.md) | A relay is a peer that serves plain objects, with one limit, from the rate that drains. |
| [relay-slack](relay-slack.md) | Viewers of a relay or a CDN keep video in hand, and the relay counts on it. |
| [hls-from-manifests](hls-from-manifests.md) | The origin signs each segment's run, and a relay's HLS follows from that alone. |
| [hls-players](hls-players.md) | A relay holds an early reload by Chromium's own player. hls.js needs a setting to return to a variant that has failed. |
| [unknown-is-not-none](unknown-is-not-none.md) | "I cannot tell" is a value of its own, from the object server to the screen. |
| [what-a-restore-may-assume](what-a-restore-may-assume.md) | A restore lists no relay until a command does, and keeps the link secret until a receipt shows otherwise. |
| [live-viewers-come-first](live-viewers-come-first.md) | Live viewers and the encoder come first. |

## The page

| entry | decision |
| --- | --- |
| [browser-peer](browser-peer.md) | The page runs the core as WebAssembly, with its timers in a worker. |
| [player-element](player-element.md) | The page is one element, which calls a tracker while it loads. |
| [names-by-content](names-by-content.md) | The page's files are named by their content, and an old page reloads itself once there is a newer one. |
| [first-second](first-second.md) | The page plays from a relay, and shakes hands, while its WebAssembly downloads, and starts up to a segment early. |
| [fan-chooses-quality](fan-chooses-quality.md) | A fan's cap is a rate, manifests name the pictures' sizes, and a paused tab leaves the mesh. |
| [a-kit-for-apps](a-kit-for-apps.md) | Apps get `watch` behind an API that gomobile binds, with its HLS at a secret address. |
| [the-loaders-guard](the-loaders-guard.md) | A player gets a whole file or makes its own request, and penalties decay. |
| [loader](loader.md) | Other players' requests wait for the mesh, are told the CDN's time, and are left alone on a narrow line. |
| [consent](consent.md) | A tab shares nothing until it is told to, and meanwhile is sent fewer adverts. |
| [one-sentence](one-sentence.md) | One package chooses what a viewer is told, and names a cause only on evidence. |
| [a-tabs-cpu](a-tabs-cpu.md) | Messages enter Go directly, and a loader sends fewer adverts. Where a tab's time goes. |
| [a-loader-at-ease](a-loader-at-ease.md) | A loader whose files come early wakes once in 32 ms. The least that a tab can take. |
| [news-that-can-wait](news-that-can-wait.md) | A loader sends a quarter of the lone adverts. Its messages, by kind and by use. |

## Matches and the archive

| entry | decision |
| --- | --- |
| [one-link-for-good](one-link-for-good.md) | A match is a range of one lasting broadcast, and the ledger signs nothing between matches. |
| [two-matches](two-matches.md) | One process runs several channels, and divides its upload by their children, with the base first. |
| [the-archive](the-archive.md) | The archive pulls what it lacks from the ledger and the other members, and an export is a plain MP4. |
| [the-archive-loses-nothing](the-archive-loses-nothing.md) | Only `archive_gb` deletes video, and the ledger keeps a segment until the archive has it. |
| [rewind](rewind.md) | A replay borrows the page's video, and takes older segments over HTTPS, outside the peer. |
| [what-a-summary-can-prove](what-a-summary-can-prove.md) | It records which reports it has, and what its files weighed. As-is streams use the same minutes. |
| [the-summary](the-summary.md) | Viewers send what they saw since their last answer, and members keep the fullest count of each minute. |

## Operating

| entry | decision |
| --- | --- |
| [the-latest-decision-stands](the-latest-decision-stands.md) | An edit of the settings counts only if it is shown to be later than the last decision. |
| [green-means-watching](green-means-watching.md) | The dashboard, the metrics and the log give one verdict. Relays report under their own keys. |
| [certificates](certificates.md) | One ECDSA certificate by ACME, ordered in the background and proved through the gate. |
| [packaging](packaging.md) | nfpm makes the package, and the guide's first screen is its test. |
| [planning](planning.md) | A plan simulates four small samples, each with the upload that it would have in the whole audience. |

## Measuring

| entry | decision |
| --- | --- |
| [00-baseline](00-baseline.md) | The first version that worked. |
| [simulator](simulator.md) | Virtual time on many cores, with the same record on any number. |
| [a-viewers-cpu](a-viewers-cpu.md) | Where an emulated viewer's time goes, and what was won back. |
| [webrtc-link-model](webrtc-link-model.md) | A simulated wire that had to reproduce the real failures first. |
| [records](records.md) | Every draw is made beforehand, and the score trusts no peer. |
| [swarm](swarm.md) | Thousands of emulated viewers on real sockets, under a budget of writes. |
| [members-apart](members-apart.md) | In a swarm each member can have a host of its own, so that it can really be killed. |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size: each phase against its limit, and who is last. |
| [cup-final-on-real-sockets](cup-final-on-real-sockets.md) | Whether the cup final holds at 200,000 on real sockets when machines are destroyed. |
| [fault-explorer](fault-explorer.md) | Thousands of small random scenarios, and what they broke. |
| [excused-by-flow](excused-by-flow.md) | A trial may miss the base only if a maximum flow shows that it had to. |
| [any-seed](any-seed.md) | The core's tests hold on any seed, and what they found. |
| [group-in-the-lab](group-in-the-lab.md) | The lab runs the real ledger, and gives each member its own part of the upload. |
| [a-suite-side-by-side](a-suite-side-by-side.md) | Each test runs in its own process, in lanes of cores, and the servers' tests run in memory on a clock of their own. |
| [rates-not-seeds](rates-not-seeds.md) | A rare fault is held to its rate over many seeds, and no test pins one seed's luck. |
| [judging-by-causes](judging-by-causes.md) | Two versions are compared on many seeds for each cause, and the tests keep a baseline. |
| [promises-beside-the-baseline](promises-beside-the-baseline.md) | Each scenario holds the promise or names its bug, and no loss is saved unnamed. |
| [losses-in-the-baseline](losses-in-the-baseline.md) | Each loss that the baseline was saved over, and why. |
| [one-harness](one-harness.md) | The audit, the tests of real processes and the demo of a group share one rig, which imports none of the product. |
| [independent-check](independent-check.md) | An audit of real processes, and reviews by models that did not write the code. |
| [soak](soak.md) | What may grow in the length of a match. |
| [p2p-media-loader](p2p-media-loader.md) | How the race of release 0.1 was kept fair. |
| [checks-put-back](checks-put-back.md) | Putting the loosened checks back. |
| [contradictions](contradictions.md) | Where the documents disagreed. |

## Superseded

| entry | decision |
| --- | --- |
| [a-programme-in-doubt](a-programme-in-doubt.md) | Superseded by [a-match-is-whole-only-by-proof](a-match-is-whole-only-by-proof.md): a restored log learned from witnesses. |
| [unreleased-work](unreleased-work.md) | Which parts of commit cf260e37 were carried over, and which were left out. |
| [pause-detection](pause-detection.md) | Superseded by [a-pause-is-a-promise](a-pause-is-a-promise.md): a pause was inferred from evidence. |
| [admission-control](admission-control.md) | Superseded by [places](places.md): each viewer read the cover, and queued itself. |
| [flash-crowds](flash-crowds.md) | Superseded by [places](places.md): poor newcomers requested at a lower priority. |
| [one-rule-for-signing](one-rule-for-signing.md) | Superseded by [the-ledger](the-ledger.md): the origin heard every witness, and left a gap if it was still in doubt. |
| [old-disk](old-disk.md) | Superseded by [the-ledger](the-ledger.md): a table of cases, some of which reused numbers. |
| [vp9-svc](vp9-svc.md) | Superseded: release 0.1's layered VP9. |
