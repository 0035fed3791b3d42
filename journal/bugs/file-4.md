# file-4: `player DIR` overwrote a site's front page

**Found by** the independent review of f5c650e.

**Showed.** A site's own `index.html` was replaced.

**Cause.** Nothing recorded which files an export had written.

**Mended.** An export lists its files' hashes in `.layermesh-files`. If any file in its way is not on that list, it writes nothing.

**Tests.** `TestAnExportReplacesOnlyAnEarlierOne`.

**Cost.** An export from 0.1 has no list, and must be removed by hand once.
