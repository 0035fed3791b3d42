# feed-left: late sound was silent, and exports were wrong about small things

**Found by** an independent test of the feed, and by reading the mends that followed it. Each but the last two was first shown on the real programs.

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| Sound that was muxed 2.6 or 5 s behind, by UDP, was silent throughout. | Pictures wait only 1.5 s for sound, since more would overflow the backlog. | The pictures were held back by the lag. [Undone, and open](feed-hold.md). | `TestSoundThatIsMuxedFarBehindIsHeard` |
| A film's still of 3 s was a hole. | Any gap in MPEG-TS was a loss. | [In a film, something must show one](../holes-by-the-sources-clock.md#stills-slips-and-pauses). | `TestOnlyWhatAFilmHasLostIsAHole` |
| A sender stopped for 3 s and lost nothing, which was a hole. | The export had only due times. | Each segment gave its place in the source. [Undone, and open](feed-stalled-camera.md). | `TestAPauseThatIsMadeUpIsNoHole` |
| Three lost frames gave `no holes`. | One or two were taken for a fall in the rate. | They are listed if the rate is soon steady again. | `TestTheFramesTellOfEveryPictureThatAFeedLost`, `TestALiveLadderTellsOfOneLostPicture` |
| A take-over at a discontinuity was `not known to be whole`. | The clock's names began afresh there. | They are kept, with their offsets. | `TestTwoEncodersKnowHowFarApartTheyAreThroughAnyJumps`, `TestTwoReadersOfOneStreamShareAClockThroughItsJumps` |
| Interlaced HEVC from a device, or a file that ffmpeg loops, was half as high. | Such an input was never probed. | It is opened once before, unless a sender calls it. No real device was tried. | `TestInterlacedHEVCFillsTheFrameThoughOnlyFFmpegCanReadIt` |
| A jump of a live Matroska's clock was listed as lost video. | With no timeline, up to 300 s was believed. | Only the time that went by is listed, as a pause. | `TestAJumpInALiveFeedWithNoTimelineIsNoHole` |

To have the pacer wait longer for sound was set aside: when that sound stopped, the pictures would come in a rush, and a second would be dropped.

**Cost.** A lost frame is listed eight frames after its place, and a device opens later by one probe.

**Still open:** late sound, a harmless pause, a timeline for what only ffmpeg opens, and an interstitial with a relative address. Resolving that would give
every viewer the folder of the feed itself, and so a way round the tickets. Relays would have to fetch and serve the advert.
