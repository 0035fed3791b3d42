# file-1: `watch -o` emptied an earlier recording

**Found by** the independent review of f5c650e.

**Showed.** The file was emptied as the program began, even if it then stopped at a bad flag. Running it again after a crash wiped the first half.

**Cause.** It was opened with `os.Create`.

**Mended.** `output.Create` refuses a file that has anything in it, never truncates, and looks again before its first write, in case another viewer has begun there.

**Tests.** `TestWatchKeepsAnEarlierRecording`, `TestTwoRecordingsAreNotMixedInOneFile`.

**Cost.** A script that reuses a name must remove the file first.

**Later.** Two viewers begin at the same moment, and could both find the file empty. On Linux the first now locks it (`TestRecordingsThatBeginTogetherAreNotMixed`).
