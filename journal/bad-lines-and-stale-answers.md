# Slow connections, old programmes and lost reports

**Decided.** A member that cannot send a segment in one segment length refuses it, and if it leads, [the others elect another leader](#the-followers-decide).
A read of the programme waits for a majority to report their logs. Each viewer repeats its last report, so that a crash loses none.

The audit found five faults in the group, each in some runs only. The figures below are from the ledger's seeded model, or from the audit's real processes on four shared cores.

## A leader on a slow connection

Heartbeats pass over a connection that is too slow for the video, so raft keeps its leader. In the plan `bad-lines`, the group then took no segment for 20 s.
With a tenth of the leader's packets lost, acknowledgements took 3,126 and 3,794 ms in two runs. The limit is 3,000.
A slow follower did harm too, since it held an encoder's request for 3 s while it forwarded the video.

Each row adds to the one above. The model has a leader or a follower whose uplink takes at least 1.2 s for each copy of a 1 s segment.

| design | model: longest wait, slow leader | slow follower | `bad-lines`: longest wait in each run |
| --- | --- | --- | --- |
| Before | 11 s, or nothing goes out | 4.8 s | up to 20 s |
| After one segment length, a leader stops its heartbeats for 1.5 s, and any member answers 503 | 1.41 s | 1.16 s | 895 to 2,419 ms, in 22 runs |
| A forwarded segment gets half as long, once in 5 s | not measured | not measured | 463 to 2,810 ms, in 24 runs |
| **The leader also tells one member to stand at once, and stays silent for up to 3 s** | 1.18 s | 0.66 s | 820 to 2,247 ms, in 16 runs |

The third row gained nothing measurable in the audit. It is kept for a follower that forwards in 750 ms to a group that saves in 350 ms. In the model, that group fell 5 s behind in about 30 s, and now stays within 2 s.
The shorter wait is rationed because an encoder may know only one member, and would then send every segment twice.

The last row came from the run of 2,810 ms. The leader's heartbeats were queued behind the video, so one follower went on hearing them for a second after they had stopped.

**Cost.** If every connection is slow, an election gains nothing. With connections that carry four fifths of the stream, 41 of 60 segments go out, against 46 before. That is why a member stands aside only once in 30 s.

| not built | why |
| --- | --- |
| One rule, "a leader that cannot commit in time stands down", in place of the rule for disks | Slow disks everywhere would then cause elections. And the disk's rule hands over in 400 ms with no election, because the others already have the entry. The new rule goes by what they have received, not saved. |
| Raft's own transfer of the lead | It first sends the heir the whole log, over the connection that is at fault. |
| Standing aside when one follower cannot forward | The fault may be that follower's, and the election would then need its vote. |

Two of the 24 runs failed in another way. A member that was back from a cut of 12 s said that it was well for a second, since it timed its lag from when it first heard of the missing entries.
It now reports `catching_up` until it has them.

## The followers decide

The leader's own judgement, above, was not enough. `bad-lines` failed in 2 runs of 9, with waits of 3,395 and 3,011 ms. The ration of once in 30 s was suspected, but played no part.

- **Lossy.** The leader stood aside only if the others were in touch and keeping up, and its own line kept them from that. It was replaced in 1 run of 9. Waits of up to 1.5 s then added up.
- **Thin.** Its clock began only when a segment reached it, and its word to the heir queued behind the video. An heir that was already asking for votes would ignore that word. Replacement took 0.8 to 2.7 s.
- In both, each follower lost the leader at a different moment, so the other refused its vote.

A follower's beacons now say two things. It **blames** a leader that, in the last 5 s, was silent for 250 ms or took over a segment length to send one.
It **waits** if a segment or a read has been held up for 500 ms. When a majority blames and one of them waits, they stop listening to the leader, and raft's ordinary election follows.
Nothing has to cross the bad line. The leader's own rule is deleted. Each leader is treated so only once in 30 s.

| longest wait in the model | the leader decides | the followers do |
| --- | --- | --- |
| Followers lose it in turn, and a copy takes 0.8 s or more | 2.15 s | 0.83 s |
| One follower is left behind, and then the other | nothing goes out | under 2 s |
| A slow line with no loss | 1.18 s | 1.28 s |
| Every line carries four fifths of the stream | 41 of 60 go out | 41 of 60 |

In `bad-lines`, with 24 runs at a time on 32 cores, a run's longest wait had a median of 1,967 ms before (24 runs, worst 2,672) and 1,172 ms after (48 runs, worst 2,484).
Neither version failed there. Waits of over 2 s fell from 10 runs in 24 to 6 in 48. Those six were not traced.

Two first attempts were wrong. Timing an entry from the beacon that told of it took 2.75 s when beacons were queued, so the round trip is now counted.
And a blamed leader that would not stand for the whole 5 s left a group with none, if the others could not hear each other. It now stays out for 1.5 s.

Blame alone was not built: a long path that loses one packet in a thousand would change its leader every few minutes, by estimate.
A follower's `GET /ingest/` still waits for the leader, so an encoder that leaves any member after 500 ms of silence can go round all three. Ours leaves only if another answers.

## An old programme

A member counted another as in touch if it had just read a message from it. After a freeze, those messages had waited in its sockets for seconds.
A second case showed in the same plan: after a power cut of the whole group, members answered before they had applied the end of their own logs.

A lease was the first idea, and was not built. It fails if the machine's clock stops with the process, and it allows answers as old as the lease.
Instead, a read waits for beacons that echo one sent after the read began, from a majority, and until this member has applied all that those logs hold.
That needs no new message and no constant. It costs up to 200 ms and a round trip for each read of the programme, a summary or an export's list. A single origin does not wait.

## A lost report

The record had 201 of 208 viewer-seconds, which is exactly one report of 7 s. A tracker answers at once, the viewer then forgot the report, and the member saved it up to a second later.
A power cut of every member in that second lost it. A test with no failover loses reports in the same way.

| option | outcome |
| --- | --- |
| Save each report as it comes | Not built. It only narrows the gap, and a full panel would keep the disk syncing. |
| Answer only once the report is saved | Not built. The answer also carries the time, so it must be prompt. |
| Estimate the missing reports after a restart | Not built. It can count too many, and members keep the larger count. |
| **Repeat the last answered report in the Hello's padding** | Exact in the test, where 707 to 716 of 728 seconds were counted without it. A Hello is no longer than before. |

A minute's file is now synced, which adds two syncs a second, and more just after a minute ends. It lists the IDs of its last 4 s of reports, so that a restarted member can tell which repeats it lacks.
With over 2,000 viewers the mend is only partial, because a restarted census takes a moment to learn how many viewers each report stands for.

Eleven runs of `season` then passed, but three counted 6 to 12 s too much. A trace found a second fault, in 4 runs of 14: after a restart, a report could be handed over by one member just before its tracker passed it on, and count twice.
With that mended, 14 runs were all within 3 s of the truth, and had the right peak.

## An export that ended with EOF

The blank disk mattered only because every segment then came from the running origin. `export` opened a connection for each, and an admin port that is not on loopback takes 100 a second. It now keeps one open.

## Not done

[num-22](bugs/num-22.md) needs several segments in flight from the encoder to the disks. The ingest's receipts and the leader's decisions both rest on there being one, so there is no small, safe change.

## A name that was saved too late

`TestALostDiskTakesBackWhatTheEncoderKeptAndThenJumps` failed once in `make test`. An origin that had recovered a broadcast saved its name only on the next tick, up to 100 ms later.
Stopped before that, and started with no name, it began a new broadcast. It now saves the name as it stops too, and the test passed 24 of 24 runs. A crash in those 100 ms still needs the name to be given again.
