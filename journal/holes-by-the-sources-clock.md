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

A clock's name was forgotten at each jump, so a take-over at an advert's edge had no proof. It now keeps the earlier digests, each with the ticks
that lead back to its clock. To send the timeline's own times was no use, since each encoder's begins where it joined.

## Stills, slips and pauses

Timestamps alone do not tell a still from a loss, or a loss from a fall in the rate. So each is judged by what else is known.

| the pictures have | it is a hole if |
| --- | --- |
| a gap of three or more, live | always |
| a gap of one or two, live | the transport shows a loss there, or the steps round it do not make it up and the rate is steady again within about a second |
| any gap, in a film | packets or segments are missing there, pictures did not decode, or a long gap has no sound either |
| no gap, but they paused | always |

To list every repeat would give a feed of 50 pictures a second on a clock of 60 ten holes a second.

For a while (88a4b5c6) a pause was excused if the source's clock ran on evenly through it. [That hid 15 s of a match](bugs/feed-stalled-camera.md).
A sender that is stopped for a time and never catches up sends the same bytes, at the same times, as one that counts frames and whose camera stalled,
so that pause must be listed. One that catches up could be told by when its pictures were made, which no segment says. That is open.

## What is left

A sender that drops every other picture before it muxes them sends the very bytes of one whose camera has halved its rate. A film from which
pictures were taken, with its sound left, is the very file of one that was made with a still. Neither is listed, since one of each pair has lost nothing.
Passthrough still lists a film's still, and cuts a long one short, since it has no key frame with which to begin a segment. A packager that restarts within 1.5 s, in one undated playlist and with a new clock, loses video that nothing shows. A longer restart is told by its next two segments coming late, and is listed one segment after its place. To go by the first alone gave a false hole when an advert was slow to be stitched.
