# feed-311: a live playlist that had ended went on air

**Found by** reading the limits.

**How it showed.** An encoder that started after its packager had stopped broadcast the end of the last match, or a rehearsal.

**Cause.** Any finished list was taken for a film.

**Mend.** One of type EVENT, or whose first segments have gone, is waited for unless it is looped, previewed or given `--film`. A whole list with no type cannot be told from a film, and the manual promises to play those.

**Test.** `TestWhatALivePackagerHasLeftIsPlayedOnlyIfItIsAskedFor`.

**Cost.** Such a list now needs `--film`.
