# Saving a segment, and giving it a due time

**Decided.** Each segment is one file, written under a scratch name, synced and renamed, with its record in its name. So a file with a name was once
whole, and the origin knows after a power cut which numbers it may have announced. A segment is due at handed + delay, clamped to within 0.2% of one
segment after the last, so due times are even though encoders are not.

## One file a segment

| option | verdict |
| --- | --- |
| An append-only log | Not built. A torn last record, whose number must be used again, looks like a damaged one, whose number must not |
| A database | Not built. It could not run over the simulator's faulty disk |
| **A file named by number, due time, the encoder's id and a checksum** | Even a file cut to nothing keeps its number, and the encoder's retry mends it. It costs a second sync: saving, signing and announcing 500 kB took 3.5 to 11 ms over 63 segments (`took`, at `log_level = "debug"`), of the 1,000 ms allowed |

`TestFaultsAtEveryPointOfAWrite` stops a write at each of its operations, then stops the retry at each of its own, each time as a
passing error, a kill or a power cut: 2,178 cases. To see that it has teeth, four steps were removed in turn, and it caught each:

| step removed | what went wrong |
| --- | --- |
| syncing the file | an announced segment came back torn |
| syncing the folder | an announced segment vanished |
| syncing the folder **on opening** | killed after the rename, restarted, announced, then lost to a power cut |
| removing what a failed write left | two files under one number |

**A wrong test.** The first one to kill real processes passed while testing nothing: it killed the origin before its first segment, and each successor
while it was still listening for witnesses. It now starts once the broadcast is on air, and fails if too few origins announced anything.

## Even due times

Handed + delay would turn an encoder's jitter into an uneven picture, and a fixed grid drifts from a real encoder: 300 ppm is 3.2 s in three hours.
`go test -run Timetable -v ./internal/video/publish` runs three hours of an encoder that is 300 ppm out, up to 400 ms late, and stalls
for 1.5 s each minute:

| | worst step between due times, off by | worst delay, off by |
| --- | --- | --- |
| handed + delay | 1,498 ms | 1,500 ms, by construction |
| fixed grid | 0 | 3,240 ms, by arithmetic |
| clamped | 2 ms | 310 ms |

The cost: after a feed stalls for over a quarter of the delay and then catches up in a burst, the broadcast is behind by the length
of the stall, and wins that back at only 2 ms a second. (Since mended: [feed-7](bugs/feed-7.md).)
