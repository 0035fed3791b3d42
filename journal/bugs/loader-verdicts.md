# loader-verdicts: the loader's verdicts lasted for ever

**Found by** an independent review. One answer of 200, or three stalls, ended a viewer's sharing. So did moving closer to live, and a lapsed token was called `short_buffer`.

**Cause.** `no_ranges` barred a folder, the reserve only doubled, and the most that a player had had in hand never fell. Time counted towards `short_buffer` while no file came. The one verdict that should last, `differs`, was lost with each new token in a folder.

**Mend.** The rest, the reserve and the wait for a list are each a `Backoff`, which halves in 30 s. A difference at the same length, in the stream's own folder, bars all. A CDN with no ranges is now tried about every six minutes.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer`: `stalls`, `rangeless`, `retries`, `closer`, `lapsed` and `differs`.
