# Key frames that segments share

**Decided.** Segments come in groups of up to 2 s, and above the base only a group's first segment needs key frames. The signed manifest says which layers continue from
the segment before, and which only add unreferenced frames. One type, `stream.Playhead`, says what a decoder can be given next. The viewer, `watch`, a relay's HLS,
replays and exports each keep one. HLS lists a group as one segment. A match keeps its number of layers, and a rendition that is not wanted is an empty layer.

## The problem

Every layer of every segment began with a key frame. A study of x264 at 2,400 kbit/s gave these worths for each bit:

| a key frame every | 267 ms | 500 ms | 1 s | 2 s | 4 s |
| --- | --- | --- | --- | --- | --- |
| worth | 0.60 | 0.79 | 0.99 | 1.11 | 1.18 |

But everything after the encoder took it that a segment decodes alone. [A picture worth its bits](a-picture-worth-its-bits.md) has the encoder's side, and what it gained.

## How a viewer knows what follows what

A layer that continues is safe only after the very segment that its encoder made before it. A standby can take over in mid-group, a live encoder drops segments, and a match begins anywhere.

| option | why, or why not |
| --- | --- |
| A stamp from the feed's name and index, in the manifest's extras | It needed no change to the ledger. But a relay could not have listed groups from one manifest: see below. |
| The origin infers the groups from where key frames fall | An encoder would have nothing to declare. But a group's length is unknown until the second, and an extra key frame would look like a new grid. |
| **The encoder marks each segment's place, and the ledger counts a break wherever that does not follow on** | Manifests already said whether a segment follows on. It costs 8 bytes a manifest, and 10 in the base. |

The origin reads which layers continue or add from the H.264 itself, so the manifest cannot disagree with the pictures. It first went by the MP4's sync flags, but
the library reads none that are given as a track's default, as ffmpeg gives them. Segments with no mark are not looked into, so older encoders and stored folders mean what they did.

## What a viewer fetches and shows

Two rules were tried apart. **Trimming** lowers a segment's aim to what could be decoded, given what is expected of the one before. **Looking ahead** is for a ladder with a middle
rendition. A viewer that loses the top in mid-group cannot fall to the middle, which it has not been decoding. So it shows the middle from the group's start.

Simulated: `rtc-following`'s audience with 500 viewers for 150 s, and a fixed ladder of 400, 1,200 and 2,400 kbit/s. Each cell has seeds 2 and 3. All rows are scored by the same curve,
so they show what groups cost the mesh, and not what they gain in the encoder. Every base was on time in every run.

| | `picture_kbps` | switches a minute | blocks fetched and not shown |
| --- | --- | --- | --- |
| no groups | 2,035 / 2,088 | 0.65 / 0.62 | 1.6 / 1.6% |
| **groups** | 2,044 / 2,102 | 0.40 / 0.33 | 1.7 / 1.8% |
| without looking ahead | 2,040 / 2,098 | 0.54 / 0.48 | 1.6 / 1.6% |
| without trimming | 2,038 / 2,102 | 0.42 / 0.28 | 2.3 / 2.2% |

With 250 ms segments in groups of eight, a delay of 3 s and 400 + 1,600 kbit/s:

| | `picture_kbps` | switches a minute | not shown | seconds until a newcomer settles |
| --- | --- | --- | --- | --- |
| no groups | 1,874 / 1,849 | 0.17 / 0.22 | 0.2 / 0.8% | 1 / 1 |
| **groups** | 1,871 / 1,848 | 0.20 / 0.22 | 0.3 / 0.8% | 2.25 / 2 |
| without trimming | 1,868 / 1,849 | 0.12 / 0.11 | 1.0 / 1.7% | 2 / 2 |

So groups cost the mesh nothing that shows, and a newcomer at a short delay waits a second longer for its best picture. Trimming saves 0.4 to 0.9% of the blocks. It is not free:
with short segments it adds about 0.1 switches a minute. The likely cause, which was not traced, is that a trimmed aim is not raised again once its segment is old.

What failed or was left:

- Taking a missing manifest to allow every rendition made a newcomer fetch a top layer that it could not decode. It is now taken to be like the last that is known.
- Keeping the old aim until the group ends would spare the dip without looking ahead. It was not built, because parents advertise only the layers of a child's stated aim.
- Counting only the layers in use when a viewer is short of the base changed nothing: 2,639 / 2,769 against 2,670 / 2,746, with a following ladder.
- Relays do not trim. Their viewers' decoders may be at any rendition.

## HLS

Listing each segment as before would have left half of the upper variants' segments with no key frame. A player that began or changed variant at one would show nothing, or damage.
So would one that a relay had sent to the base for the segment before. So a group is one HLS segment. Relays must agree on its media sequence number from any one manifest,
which is why the groups keep to a grid, and why the manifest counts the segments that were joined to another. The target duration was 2 s already.
A relay that lacks one segment of a group stands in for the whole group.

hls.js 1.7 played through eight changes of variant and two of ladder with no error. So did Chromium's own player, which chose its own variants, and ffmpeg decoded only pictures that had been encoded.

## The page

The study found that Chromium and Firefox stall if they are given a header before a frame that is not a key frame, and that Chromium stalls at a hole of two frames. The page gives a header only
before a key frame, and the encoder ends each segment on an anchor, so there is no hole.

The core chooses the layers, but the page may never decode a segment that it was handed: it may be paused, late or restarting. So its source checks once more that a layer that continues
follows the last that it was given. The page also merges a rendition's two layers itself, in twenty lines, where the Go library for MP4 would have had to join the download.
All of this added 4.9 kB to the page with brotli.

A test posts every byte that the page gives its decoder to ffmpeg, which must find exactly the pictures that were reported. It passes in Chromium and Firefox, through falls in mid-group and changes of frame rate and size.
Safari and hardware decoders have not been tried.

## A ladder that changes

A changing number of layers would have changed what every aim, census figure and HLS variant means, and an HLS player reads the list of variants only once. An empty layer costs 10 bytes of each manifest.
The base's rate stays too, since viewers have been given their places by it.
