# Timed data

SCTE-35, ID3 and date ranges travel as `emsg` boxes at the end of the base layer. So they are signed, archived and replayed with the video, and the ingest, the ledger, the mesh and the WebAssembly are unchanged.

## The problem

ffmpeg is given only the pictures and the sound, and passthrough kept only those, so every mark in a feed was lost.

## Options

| option | for | against |
| --- | --- | --- |
| The manifest's extras (not built) | A viewer or relay that skips a segment may still have its manifest. | 1 KiB at most, on the piece that all others wait for. It needs a new header in the ingest, a place in the encoder's receipts, and a second reader for the page's start. |
| A bulletin (not built) | A newcomer would learn that a break is on. | Only the newest is kept, and it is tied to no picture. |
| Boxes in the base | It is how CMAF does it, and older players pass over them. | A skipped segment loses its events, and a newcomer hears nothing of a break that has begun. |

## Measured

The test's film has a white picture at each of four marks, and its clock wraps round midway. In all five ways in (a transport stream, and HLS of that or of MP4, encoded or passed through), each event came out on its white picture.
In headless Chromium, 30 events of three runs fired from 15 ms before their picture to 24 ms after. hls.js placed them within 3 ms.

## What went wrong

- The relay compared a date range only with the last tag of that ID, so a third tag could contradict the first. It now compares with all of them.
- hls.js seemed to lose the ranges in the first playlist that it read. It had them, at the right times, but no cues for them stayed on its text track. The test now reads its own list.
