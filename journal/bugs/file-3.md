# file-3: `--out` deleted files that no run wrote

**Found by** the independent review of f5c650e.

**Showed.** It overwrote a scenario of the user's own, deleted whatever matched `viewers*.jsonl`, and deleted the last record before the run had begun. `report --out`, `--svg` and `--cpuprofile` overwrote any file, and `origin --data` one named `link` or `current`.

**Cause.** A file was taken for the program's by its name alone, and the folder was cleared first.

**Mended.** A file is a record's only if both its name and its first bytes are (`record/own.go`), and a scenario only beside such files and [unedited](ops-13.md). Otherwise the run is refused before it begins.
The new record is written in a folder of its own, and moved in once whole. A report replaces only a report, and a profile nothing. An origin refuses a new folder that has someone else's `link` or `current`.

**Tests.** `TestOutKeepsFilesThatNoRunWrote`, `TestARunThatFailsKeepsTheLastRecord`, `TestNoLabCommandWritesOverAFileThatItDidNotMake`, `TestAnOriginKeepsWhatItFindsInANewDataFolder`.

**Cost.** The disk holds two records for a moment. Charts from 0.1 have no signature, and must be removed by hand.

**Later.** An article with a chart pasted into it was taken for a report, and replaced. A file must now begin as one does.
