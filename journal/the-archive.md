# The archive pulls what it lacks

*What this says of a full disk and of the ledger's history is superseded by [a later design](the-archive-loses-nothing.md).*

**Decided:** each member keeps a file for every segment. One loop asks its sources what they hold, and copies what is missing. The sources are the ledger's own
two minutes of history and the other members' archives. An export is an ordinary MP4 with 64-bit offsets, which we write ourselves.

## The problem

The only recorder was `layermesh watch -o`. It lost whatever that viewer skipped, changed size with the viewer's quality, and wrote a fragmented file with no index.
The ledger could not simply keep more: its head lists every segment that it keeps, and is rewritten at each save. A member that catches up also copies only video that is not yet due.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A larger `history_s` | Each save would cost time in proportion to the match, on the live path. |
| A queue from the announcer to the archive | It needs a bound, loses its contents in a crash, and does nothing for a member that was away. That is three mechanisms where one will do. |
| Hard links to the ledger's files | No byte is written twice. But the archive could not be on another disk, and the manifests would need an index that survives crashes. Half a megabyte a second is not worth that. |
| Large files with an index | Fewer files, but a member fills holes out of order, and a torn end must be repaired. |
| **A file for each segment, pulled from any source** | Chosen. A rename makes it whole or absent, and the file names are the index. |

## What it costs the ledger

Real, on one core of a busy machine: a lone origin was handed 100 segments of 500 kB, five a second, with a full archive. These are the median times to an acknowledgement, in three alternating pairs of runs.

| | no archive | archive |
| --- | --- | --- |
| Copying as soon as a segment is signed | 7.4, 7.8, 14.3 ms | 10.1, 10.2, 15.6 ms |
| Copying 50 ms later | 24.1, 10.3, 9.6 ms | 15.5, 10.1, 9.7 ms |

The guess was that a goroutine of its own made the archive free. It did not: reading and hashing took the core just as the acknowledgement and the first offers were leaving.
The rule that leaves a slow disk three quarters of its time has not been measured on one.

A lone origin was killed 25 times in 44 s, at random moments, and its export had no hole. When another program filled a small disk, the archive emptied itself, and the broadcast went on.
That is the price of putting the live broadcast first: a disk that fills for any reason costs the oldest matches.

## The export

The MP4 writer in the library that we already use has 32-bit offsets and lengths. At 240,000 ticks a second those last five hours, and a good match passes 4 GB sooner.
So `media.Movie` writes the tables with the box library beneath it, and shares the recorder's timeline. Holes are closed up and named, since a frozen picture would hide them from an editor.

Real, by `make bench-archive`, on one core, with the clip's top layer and every signature and hash checked:

| match | file | time | for each hour | checked |
| --- | --- | --- | --- | --- |
| 2 hours | 0.45 GB | 6.9 s | 3.4 s | ffprobe counted every picture, and ffmpeg decoded them all |
| 20 hours | 4.5 GB | 90 s | 4.5 s | ffprobe counted every picture, and ffmpeg decoded the last ten minutes |

Each is one run, and other work shared that core at times. At about a thousand times faster than the match, it was not tuned.
