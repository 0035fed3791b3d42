# Why the origin's limits are limits

**Decision.** The cases below stay as they are. Most have two runs that look the same to whoever must act, and that call for different acts. Those that are choices say so.

## A group

- **Most disks blank or old.** Take images of a majority, let the group go on, cut the rest off, and put the images back. Those members see what they would have seen after a power cut at that moment.
  If the rest were cut off at that moment too, so do they, and a group must go on after a power cut. Copies and blank disks give themselves away, and are dealt with.
- **A crash beside a dead member, an image from a time alone, and the page's one host** are argued in [What makes a member count](fit-members.md).
- **A slow leader stands aside once in 30 s.** This is a choice. A leader cannot tell its own slow line from everyone's, and in the second case each election costs video and mends nothing.
- **A standby repeats up to a segment.** Two encoders cut at different moments, and the origin cannot cut video. So the join overlaps or has a gap. See [take-overs](take-overs.md).

## The programme

- **The segment length and the delay are fixed.** This is a choice. The bound on the numbers that a lost disk can have used is the broadcast's age divided by the length, and the bound on its due times is the delay. A change that was lost with the disk would break both.
- **A lost disk loses part of the programme.** Nobody else was sent the rest. To send viewers all of it would take up to 600 matches in each bulletin. A group keeps it.
- **A waiting viewer with no mesh polls.** A cache cannot push, and a match can start at any moment. To play its first segment, the viewer must ask within the same time as for any other.

## A single origin

- **Numbers jump after a lost disk.** A witness shows that a number was used, and never that the next was not: it may have gone to one viewer who is now away. To go on with the next would sign it twice in that run.
- **An image reuses numbers until a witness speaks.** An image is, byte for byte, the disk after a power cut at that moment, after which numbers must go on with no gap.
- **An image accepts a name that has been used since.** It is the same disk as one on which that name is new, and there the operator is promised a link with just that name. A name that the origin draws is safe on both. See [new-9](bugs/new-9.md).
- **A restore with no witness waits.** A match that was ended after the backup, and one that was not, leave the same backup. To go on would air the first one's test card.
- **Two origins both sign.** While they share nothing, each sees what it would if the other did not exist.
- **A slow clock, and the operator's word.** Restore one backup twice, with the clock reading the same and no witness. The second run sees just what the first did, so no rule can be sure to pass the numbers that the first used.
- **A segment that is saved and not announced is skipped** after an outage longer than the delay. It is overdue, and nothing is played late.
- **After a reboot with no witness, the machine's clock is used.** Nothing else has counted the time. With tickets a tracker is no witness, since its word is not signed, and could put off their expiry.
- **A short freeze of the whole machine** leaves no trace in it. From outside it looks like a queue in a line.

## The time

- **A standing queue, or a far tracker, makes a viewer early.** An exchange shows only the round trip, and not how that divides. The viewer takes the end of the range at which it cannot be late.
- **A viewer with no CPU** cannot report anything.
