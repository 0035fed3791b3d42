# The archive deletes only for its limit, and the ledger waits for it

**Decided:** only `archive_gb` deletes video. The ledger keeps a segment until the archive has a checked and synced copy, and reserves its own room. Each broadcast's folder in the archive has a catalogue of its matches.
Every source answers with what it has and, separately, why there may be more. This supersedes what [the first design](the-archive.md) says of a full disk and of the ledger's two minutes.

## The problem

Independent tests found over a dozen bugs that had four causes:

- The archive deleted recordings to keep some of the disk free. So anything that took disk, or changed the sum, deleted matches.
- The ledger and the archive each ran by its own count, and neither knew what the other lacked.
- A file's name counted as a copy, and a silent member as an empty one.
- Only the ledger listed the matches, and the guide tells operators to delete its folder.

## What replaced them

| question | answer | not chosen |
| --- | --- | --- |
| How does the ledger keep a segment for longer? | A video that leaves the head before it is archived gets a slip: a small file with its record, synced in the same save. An archive that keeps up causes none. | A longer list in the head. That is written at every save and sent in every snapshot, so a backlog would slow the live path. |
| How is the ledger's room reserved? | `fallocate` on a file with no name. Each save releases only what it needs. | A named file, which backups would copy. Releasing all at once, since whatever filled the disk would take that too. |
| What is a copy? | A file that has been checked since the start. The ledger lets go only of those. Unchecked files are still offered, since every read checks. | Checking everything before a member is ready. After a power cut, all three would be unready for minutes. |
| Where are the matches? | In a catalogue beside the video, saved before any segment that it describes. It is only ever merged, and a match keeps its first end. | A copy of the ledger's programme, which a restored ledger would overwrite. |
| When is a member ready? | When it has everything that the members in touch hold, of every broadcast, that its own limit has room for. | Waiting for silent members too. One dead member would make the other two look unwell. |

## The limit that remains

A finite disk cannot keep an endless broadcast without deleting. When the disk and the reserve are down to 16 MB, there are three choices: delete older recordings, stop the broadcast, or go on without recording.
The first is the bug. The second records no more than the third does, and takes the picture from every viewer too. So the broadcast goes on, all that was kept stays, and newer segments last for `history_s`.
By then `archive_failing` has shown for as long as the last gigabyte took to fill, or, after a sudden fill, for about twice `history_s`. An export names the hole.

## What it costs

- The reserve takes 32 MB and `history_s` of video: 92 MB by default. It exists only on Linux. The archive leaves 128 MB free, where it left 2.8 GB.
- Each batch syncs its folder too, and each save of the ledger asks for the free space.
- Every file is read after each start and once a day, in at most a quarter of the disk's time.
- A blank member is not ready until it has copied the archive: at least four hours for 20 GB at the default `upload_mbps`.
- An archive that stays at its limit keeps the dashboard amber, since it is deleting video all the time.
- An archive that is full of titled matches keeps no untitled video at all.
- After a change of leader, a repeated segment costs one more commit ([archive-9](bugs/archive-9.md)).

## What failed

- At first, the ledger looked for a segment only among its recent ones and its slips. For up to one save, a segment is in neither. The test with power cuts found that, and the book's base now covers the gap.
- At first, the archive stopped with 1 GB free, and left that to the ledger's backlog. That saved no room, and caused [archive-21](bugs/archive-21.md) and [archive-22](bugs/archive-22.md). It now warns there.
- An independent test objected that a broadcast with no programme is not recorded once titled matches fill the limit. Protecting its newest hours would let a test pattern delete matches, and the origin cannot tell the two apart. The order stands, and `archive_full` says so.
- A wrong guess: on a drive with a flush of 150 ms, the feed was often late, and the archive's batches were blamed. Its rest was raised from three times a batch's length to fifteen, and the feed was still late. A trace showed that the dashboard's total was being synced every second. With that left out, eight runs side by side had 101 to 115 segments acknowledged, against 101 to 113 before the redesign. The ledger alone needs nearly all of that drive. The archive lost none, where it had lost 23 to 33.

## The rules in full

These are the rules of release 0.5. [The manual](../docs/operators/archive.md#disk-space) has what an operator needs of them.

| free space | what happens |
| --- | --- |
| under 1 GB on the archive's disk | The dashboard shows `archive_failing`. You have about half an hour at 4 Mbps. |
| under 128 MB there | The archive stops adding, and new video waits in the ledger. A member that restarts cannot copy what it has missed, so its `/healthz` answers `503` unless two others hold that. |
| none on the ledger's disk | On Linux, the ledger uses room that it has reserved: 32 MB, plus `history_s` of video up to 1 GB. `df` counts that room, but no file shows it. |
| under 16 MB, with the reserve | The broadcast goes on, and what is waiting is kept. **Newer video is kept for only `history_s`.** |

Every member keeps its own archive. One that was down, or has lost its disk, copies what it lacks of every broadcast from the others. It uses up to a sixth of `upload_mbps`, or three times the stream's bitrate if that is more. During a match, it takes at most a quarter of a line's time, and waits whenever the live video is late. A full archive takes at least four hours with the default settings. Wait for its `/healthz` to answer `200` before you replace the next member.
