# asis-like-names: like names in two folders were taken for a watermark

**Found** by an independent test of the loader. A new period that numbered its files from 1 stopped all sharing.

**Cause.** The second viewer's file was the first in its list with that name.

**Fix and cost:** It is the one whose path is most alike, unless that is more like another of the first viewer's. It costs nothing.

**Tests:** `TestLikeNamesInTwoFoldersAreNoDifference`.
