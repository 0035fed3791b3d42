# The ledger: commit before signing, and catch up before voting

**Decided.** The origin's log is a state machine on etcd's raft, with one member or several. Only committed state is signed. After every start a member catches up
from the others before it runs raft at all. One origin by itself is the same code, and jumps past every possible number whenever it doubts its disk.

## The problem

At 4beecc4 a restarted origin guessed whether its disk was current, from eight predicates and four waits, on the word of encoders, trackers and viewers
([one-rule-for-signing.md](one-rule-for-signing.md), which this supersedes). After a rollback 44 numbers were reused. A dead machine was 17 to 29 s of dark, and an idle
second origin could take every child. Each earlier fix added a witness or a wait. None could work, since no witness can prove that nothing later was signed.

## Old disks: the options

Raft assumes that what a member synced is still there. A restored image looks like the original, so the member cannot tell.

| option | why not, or why |
| --- | --- |
| Plain raft | Built, as a mutant in the model test. 18 of 300 seeds fail, 5 with a number signed twice. |
| Detect old disks (birth times, a count in shared memory) | Reasoned only. Births miss images. A count in memory misses a disk that went to another machine and back. Kept only as one origin's best effort. |
| A new raft identity at every start, by a change of members | Reasoned only. Sound while a majority runs, but after a power cut of all there is no leader to make the change, so it needs a second protocol anyway. |
| Run raft, but mute votes and acknowledgements until caught up | Reasoned only. The leader still believes that the member has its old entries, the library cannot lower that figure, and a heartbeat then panics the member. |
| **Copy the fullest log first, and only then start raft** | Chosen. The member's log then covers all that any leader can believe of it, and the library is used unchanged. One rule serves a single restart and a whole group's. |

The rule is: hear from every member, or from a running majority that includes the leader of the highest term. Take the fullest log and the highest term, and count that term as voted in.

Why nothing less will do. With *f* old disks among 2*f* + 1, a set of answers is safe only if its sound members meet every majority. That is a majority of members that have not restarted,
or everyone. The leader must be among them because an entry that this member acknowledged may so far be only on the leader's disk, and the leader will still count that acknowledgement.

**Forgotten votes.** With five members, a vote that was cast before the crash can still be on its way to a candidate whom none of the three who answer has heard of. The restarted member
then acknowledges entries in the older term, and the candidate wins without them. (This is the known flaw in Viewstamped Replication's recovery.) Version vectors would need an order among a member's starts, which a blank disk does not have.
So each member has a token, which changes whenever it sees a peer restart, and a request for its vote must quote the token as the candidate knew it when it stood. A candidacy that began before the restart is then dead at every member that answered.

**The price.** With one member of three dead for good, a second cannot restart unaided, even with a good disk: that case cannot be told from a rollback behind which the dead member signed more. Plain raft would carry on.
The operator removes the dead member first, or goes on alone with a jump. Falling back to a jump automatically was rejected, since a partition looks the same and the promise is no gap.

## Smaller choices

- **One entry at a time.** The leader decides from a fully applied log, and a request is answered by being decided again, as a repeat. There is no table of proposals. An encoder sends one segment at a time anyway.
- **Elections are timed outside raft**, whose jitter comes from a global source. Heartbeats are 50 ms apart, and a follower stands after 300 to 450 ms. The wait doubles with each leaderless term, or disks that take 500 ms to sync never elect anyone.
- **Writes are asynchronous**, so a slow disk holds up no heartbeat. A leader whose disk lags hands over. The first threshold was a fixed 400 ms, and with all disks at 400 to 600 ms the lead went round in circles, leaving segments 2.6 s to spread. It is now also three times the last save.
- **A head file and a file for each video**, not a write-ahead log. In a log, a damaged last record looks like a torn one, and for one origin that reuses a number. It costs two waits for the disk, as before.
- **A folder as the marker of a copy.** Hard links defeated the birth time of a file (num-85, num-87), and 60 lines marked old records to make up for it. A folder cannot be hard-linked.
- **The tripwire is an entry.** A deposed leader sees manifests beyond its log, just as an old disk does. Both propose to doubt the log, and only the old disk's proposal can commit.

## Overdue segments

After an outage, the backlog went first (num-22). Three designs:

| option | result |
| --- | --- |
| Refuse overdue segments, with no number | Nothing waits, but the outage looks like a pause, and viewers never learn that video was lost. It is what an encoder gets that says nothing more. |
| Save the backlog in one batch | Not built. It spares the disk, but 30 s of backlog on a 10 Mbps line still takes 12 s. |
| **The encoder drops them and gives the count; the next entry numbers their places, empty** | Chosen. One write, no bytes, no gap in the numbers or the timetable. With saves of 0.8 s and an outage of 30 s, the picture is back within a delay, where the old test expected it to fail. |

## Two encoders

The standby used to take over with its first segment *after* the other's last, which could be most of a segment late for its place. That was won back at 2 ms a second (n2).
It now takes over with the last segment that it had ready *before* the place was expected. Over 20 phases, later segments keep at least 7.85 s of 8, and no due time moves. The price is that up to a segment is shown twice.
A short freeze in place of the repeat was rejected, since the goal is that no viewer loses the picture.

The ledger holds a standby's request until it is covered. So the encoder cannot treat a slow answer as a dead member: a hedge by timeout would have sent every standby segment to all three. It probes instead.

## The clock

Following the leader was the first idea, but a leader's machine that freezes for less than an election would drag everyone back. Always taking the latest time is simple and never goes back, but one clock that leaps takes all with it.
The median of intervals has neither fault, and with two sources it is the later one, which is right for a frozen machine. A clock that has been through a reboot has no vote until another sets it.

## What the model test found

Each seed is 20 s of random faults on 1, 3 or 5 members, and then must recover unaided. No seed has broken the catch-up rule. It and the scripted tests found these, all outside that rule:

| fault | how often | mend |
| --- | --- | --- |
| A leader guessed the time, was deposed, and kept its own name for the clock | 5 of 1,200 seeds | A member's time lapses when the log takes a name that another chose. |
| That mend let a leader withdraw a guess that was already in the log, and the clock was renamed with every segment | 2 of 12,000 | A leader stands by its guess, and waits 500 ms for a source before it makes one. |
| After a power cut, the encoder's time reached only the follower that it called | scripted | It is forwarded with the segment. |
| A save of over 3 s counted as the feed's silence, and the pause that followed refused the backlog | 107 segments of 168 in time | Silence counts from the commit. |

Reading the code found a worse one, which the model could not, since it never grew a group from one. A member restored from an image of the time when it was alone believed itself a whole group, and signed
a number twice. The epoch now rises when one origin stops being alone, and a member whose settings list others gives them a second to answer.

The two five-member cases above are too rare for random faults. `forgetting_test.go` tells each as a story, and each fails when its rule is taken out.

The first run toward 100,000 seeds stopped at its twentieth failure, after about 45,000:

- In 19, the broadcast did not resume for up to a minute. After a power cut the leader had guessed the time. A follower that still had the old time passed an encoder a receipt with the new name, and the encoder then set
  the other followers, who outvoted the leader. A follower now holds a receipt until it has the time that this names, the saved offset carries its clock's name, and no clock may be earlier than the log. The three went in together.
- In one, the model was wrong. An origin that was alone lost its disk, and was then frozen with a request in its buffers for a segment that it had signed before. It gave that second of video a new number.
  It cannot know, and nothing promises otherwise. The model now excuses just that: a request that was held up for over a segment, of video from before the loss of the only disk. It is among the limits.

## What the review and the audit found

Both were made by models that had not written the code. Each of these has a test that failed.

| fault | mend |
| --- | --- |
| A member never caught up if the copy took over 3 s, as at 10 Mbps. It asked again for a later log, and threw away each copy that came as too old. | What was enough at first stays enough. The wait doubles, and video that the member has is not sent. |
| The second that a once-lone disk gave the others was a guess. If its machine booted sooner than theirs, it signed alone and left a gap. | It waits for every listed member that its log has not removed, for as long as that takes. |
| A leader whose steady count leapt took the leap for silence, logged a pause, and so took everyone's clock with it. The median alone does not prevent that. | After a second in which it was not called, a leader decides nothing for 400 ms. The model now leaps too. |
| One origin on a disk image, with a new encoder, signed 0.6 s after its start, and its viewers redialled at 0.7 s. A number was played with two contents, which 4beecc4 had not done. | Deleting all listening went too far. A feed that the disk does not know is held for 3 s after a start. That loses no video. |
| After a reboot of all, with an encoder that sends no time, a follower held the answer to a repeat for ever. The mend that holds a receipt had brought that: only a new segment made the leader guess the time. | Any segment does, and the name is logged before the answer. The model now has such encoders. |
| With every disk lost and a new encoder, the group stayed lost if no viewer happened to be the leader's child (2 runs of 6). | A follower passes on what it is shown. |
| While a new feed was being held for those 3 s, the origin promised a pause over it, and then refused its oldest segments. | No pause is promised while a request is waiting. |
| A member whose disk had failed kept its children, and had nothing for them. | It stops serving. |

The audit also showed that a member which catches up copies only the video that is not yet due. Older segments keep their numbers and receipts, but after several blank disks in turn their video may be on no disk.
Nothing reads it today. An archive will have to copy it.

A later run of 100,000 seeds failed on two. One origin crashed after saving a segment, came back on a copy of that disk when the segment was overdue, and acknowledged the repeat without ever announcing it.
To sign it then is not safe, since the original disk may have lost it and used the number. So a disk in doubt now refuses such a repeat.

On the last code, 4283af1, seeds 600,000 to 699,999 all pass. That takes about 100 minutes of one core.

## Standing in turn

With election times drawn at random, a frozen leader of three held a segment back by over 700 ms on 22 of 200 simulated seeds, and by over 1.5 s on two: the votes had split once or twice.
Members now stand in the order of their list, 50 ms apart. None of those seeds is then over 600 ms (`TestSimulatedLossOfALeaderTakesOneElection`).
