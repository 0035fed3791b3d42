# A fair race with p2p-media-loader

**Decided.** Both systems get the same feed, origin and homes, in real browsers, measured from outside the player. The rival gets the best settings
that we could find on another seed, and layermesh its defaults. That race was of release 0.1, and [its runs](runs/p2p-media-loader.md) have the result. [The loader's race](../docs/comparison.md) has replaced it.

| choice | why |
| --- | --- |
| A browser for each home | A tab has no address for the kernel to shape. The probe reports by the console, to keep out of the uplink that is measured |
| One grainy feed, and each system's own encoder | The demo's clip is padded to 4 Mbps, and padding never reaches a decoder. With grain, the `<video>`'s decoded bytes are the bitrate played |
| The time is drawn in the picture | The two mean different things by a delay. `liveSyncDuration` 9 put the rival 10.4 s behind the camera, and 8 puts it level with us |
| Uplinks have 200 ms of buffer, not a second | We pace and the rival does not, so a long buffer should hurt it more. That was not measured |
| Browsers yield the CPU to the encoder and the network | Before, one run of ours read 11.2 s behind the camera, and one of the rival's 5.4 s. We suspect an uneven feed |
| hls.js's worker is off | With hls.js 1.6 it took buffers that the loader still needed, and nine viewers of ten stopped |

**Its settings** were chosen by one rule: the most video, with under 0.5% of the minute without a picture. Of [the
runs](runs/p2p-media-loader.md#finding-its-best-settings), the best were `fast-share+more-peers+urgent-4` for five renditions and
`single+fastest-share+more-peers` for one. Sharing off stalled least of all, so it is in the results too.

On the overloaded machine one segment was skipped, and six viewers fell to one or two layers and took about twenty seconds to climb back.
A pause of the browser may be read as a full downlink, whose estimate recovers slowly. That is a guess, and a slow phone may meet it.

The surprise was that with five renditions and 20 viewers the rival played less than with sharing switched off. Its viewers share only within a
rendition, which splits a small audience, but we did not trace the cause.
