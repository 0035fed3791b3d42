# feed-306: subtitles never moved to a backup

**Found by** an independent test of the feed.

**How it showed.** They stopped for good when the first server's lists failed.

**Cause.** Only sound was given the routes of its copies in other groups.

**Mend.** Subtitles are backed up by the same rule.

**Test.** `TestSubtitlesHaveTheBackupsOfOtherGroups`.

**Cost.** Nothing.
