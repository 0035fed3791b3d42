# Holes by the source's clock

## The problem

The ledger learnt of lost video only from skipped indexes and late segments. A reconnection, a dead ffmpeg, a 404, a dropped backlog and a run-up all lose video between or within consecutive segments, and 2 to 4.5 s went missing under `no holes`.

## The options

| option | for | against |
| --- | --- | --- |
| A count in each place that drops video | Small | The next such place would be forgotten. |
| A header with the total lost, which the ledger signs | The export needs no change | A loss within a match's first or last segment falls on the wrong side of its edge. It changes the log, and a manifest holds only 65 s. |
| Dates alone, at the ledger | It covers any encoder | A late segment would be a false hole. |
| **Each frame's place in the source, and a `cut` box wherever two that go out are apart** | One subtraction covers every cause, to the frame, with no change to the log or the manifest | The origin may see the same stretch as a pause, so the export must list it once. |

The last was built. Across two openings the distance is by the source's clock if both name it, or else by dates, and never under 0.1 s.

## Take-overs

Dates are those of arrival, so a standby whose input is a second ahead loses that second with no sign. Only a shared clock proves a take-over. Any other is signed with an omission of 1 ms, which no real one can be, so no format changes. The export then says `not known to be whole`.

The first version doubted two encoders of the test pattern too, which a siege showed. A device or a pattern has no input to be behind, so those say that their dates are of capture.

Only playlists had named clocks, so two encoders of one UDP stream could never have been proved. A stream's clock is now named by a digest of each second's pictures.

## What is left

One or two lost pictures in a row are not listed, since a feed whose rate falls looks the same. A take-over exactly at an advert's edge is unproved. A packager that restarts within 1.5 s, in one undated playlist and with a new clock, loses video that nothing shows. A longer restart is told by its next two segments coming late, and is listed one segment after its place. To go by the first alone gave a false hole when an advert was slow to be stitched.
