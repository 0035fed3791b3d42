# What makes a member count

**Decided.** A member counts toward a majority only if it can save, keeps up, and has the group's segment length and delay. One that stops cleanly leaves proof that its disk is current.
Logs are compared only within one lineage. This amends [the-ledger.md](the-ledger.md).

## Disks

Beacons say whether the disk is failing, how long its saves take, and whether the member is behind. A machine that waits to be added writes a segment's worth each second, since it has nothing else to save.

A leader used to compare a save only with its own last one, so it never noticed a slow decline. It now hands over when its saves take over 400 ms, or a segment, and another member's take under two thirds as long.
It judges itself by the quicker of its last two saves, and the other by the slower, so the lead does not go round disks that are slow alike. With every disk at 400 to 600 ms, 30 simulated seeds give the same results as before.

## Settings

The first segment fixes the length and the delay. Until then a majority's hold, so they can be changed one member at a time.
A member that differs stays up, answers beacons, and never runs raft. If it exited, the others could not start after a power cut, since they must hear from everyone.
The ladder shuts nobody out, because the guide has it changed one member at a time.

## A restart beside a dead member

A member that is stopping says no more to raft, saves a random number with its log, and tells the others. They keep it in memory, and vouch for it to the first start of that member that they hear from.
The member names witnesses who make a majority with it, and needs them all. Any other way back needs an answer from one of them too, which uses up its vouching.

Any one member's word would not do. B could rejoin on C's word while A is cut off, commit more, and then come back from an image of the stopped disk on A's word. `TestAFarewellIsGoodForOneStart` tells that story.
A witness forgets the number when the members change, since it may not meet every majority of the new group.

**A crash beside a dead member remains a limit.** Take A, B and C, in two runs. In the first, C dies, and B later crashes and restarts. In the second, C is only cut off, and at the moment of that crash
it regains B, while A is cut off from both. B and C sign more, as a healthy majority must. Then C dies, and B is put back to an image from that moment. A and B see exactly the same in both runs.
To go on in the first is therefore to sign numbers twice in the second.

| not built | why |
| --- | --- |
| Take the vote from a member that has long been silent | It survives the crash, but then B and C cannot go on in the second run, though they are a healthy majority. `group retire` makes that choice by hand. |
| A count of saves in the machine's memory | It survives a crash but no reboot, and a container loses it. |
| Keep the number on the witness's disk | That disk may be an image too. It could be made to work when both stop cleanly: [group-30](bugs/group-30.md). |

## Lineage

A group that lost every disk began again at term 1, so any log from before seemed fuller. Each log now has a random lineage. A member takes the one that most of the members that it knows have, and counts the holders of any other as blank.
Ordering lineages by the time that they began was rejected: one origin that has grown into a group, and comes back blank with its old settings, begins a log at once, and the real group would yield to it.

## Repeats on a thin line

While raft probes a follower, it sends the same megabyte at every heartbeat. Those repeats now go empty, and a member that is waiting for a copy of the log asks only whether that has been lost.
The first version did not count a snapshot as a probe. The answer to it then drew the same eight segments twice, and on 1.3 times the stream the member was still behind after 45 s.

## Limits

- An image from a time alone, which can reach none of the members in its settings, signs by itself. It sees just what the real origin saw when it restarted in that time, and that one had the operator's word to go on.
- A link has one host for its page. While that machine is down, only DNS or `page` can lead a browser elsewhere.

## Cost

Members of this release and of 0.3 cannot talk, so a group is upgraded all at once. A clean stop takes one more save. Beacons are about 100 bytes longer.
