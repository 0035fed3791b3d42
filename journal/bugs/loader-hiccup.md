# loader-hiccup: a hiccup cost five or six files

**Found** by tracing a race on a busy machine, in which 46% came from the CDN. Each of eight viewers left as `narrow`, on lines of 8 Mbps or more, and some left twice.

**Cause.** A quarter of a second of late frames passes for a full line, whose rate is then taken to be what has lately come. That is the stream's own rate, which is always under the 1.5 times that the loader needs.
The viewer left, rested for 4 to 6 s, joined, and bought one file whole.

**Mend, in part.** It still leaves at once. If the next file comes at twice the stream's rate, and it has not left lately, it rejoins then. That costs three files.

**Not done.** Any wait for a second sign, or staying connected while the line is measured, is paid from the player's buffer when the line really has fallen. A machine that is always full still loses most of the saving: see loader-cpu.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`hiccups`).
