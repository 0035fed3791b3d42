# feed-86: the mends to feed-81 to feed-83 stopped feeds that had worked

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of those mends, on the real programs.

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| A live playlist with no usual ending, given `-re`, never came back from 6 s of 404. | It was taken for a film, and its master list never changed. | What is served as a playlist is no film. | `TestAPlaylistWithNoEndingIsNoFilm` |
| `--loop` played once, from a server that allows one connection. | ffmpeg warns of a segment that it only could not fetch early. | The pictures must also have stopped short. | `TestASegmentThatCameAtTheSecondAskingWasNotMissed` |
| So it did if the last segment's host was dead. | The tries had no end. | In a loop they end once one gets no further. | `TestALoopGoesOnThoughItsLastSegmentAlwaysFails` |
| If the fault ended during a second try, as much again was lost as had been played. | That try counted its times from a later segment. | Its times are not used. | `TestAnOpeningThatMissesTheFirstSegmentsLosesNoMoreThanThose` |
| A first form of that mend repeated a playlist whose first try had missed its first segment. | The next try then had no times to go by. | It has those, which are only too small. | `TestAPlaylistWhoseFirstOpeningMissedItsFirstSegmentIsNotRepeated` |
| 8 s of 429 ended a film. | It counted as a refusal. | 408 and 429 do not. | `TestAFinishedPlaylistOutlivesAFaultOfItsServer` |

**Limits.** The segments that such a second try missed are still left out. Without `--loop`, a playlist whose last segment always fails is read again and again, after all the rest has been played.
