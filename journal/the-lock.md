# The lock, and what it can know of a watermark

**Decided.** A file's key is made by HKDF from its ETag and from a tail that reaches into its coded picture. The file is sealed in records by ChaCha20-Poly1305.
The encoder reads as two viewers with different tokens. This supersedes the lock of [as-is-streams](as-is-streams.md).

## The problems

- A viewer played 56 files without its own mark. That was amid each file, went by its token, and left the length and the last 4,096 bytes alone. Both of the encoder's sessions had one token.
- ffmpeg puts the sound of an MP4 file after its picture. Two programmes with one sound ended in the same 4,096 bytes, and so had the same key.
- The lock was AES-CTR under a bare hash, which is nobody's standard.

## What cannot be found

Let a CDN give a viewer the file F, and let the viewer hand its player F without fetching byte i. Take a second CDN, which answers everyone just as the first does, headers included, except that this one viewer's byte i is another.
Until the viewer asks for that byte, every node receives the same from either CDN, and so does the same. It therefore hands over F, which is now wrong.
So **any mesh that saves a byte must trust the CDN for it**. Chance does not help: if a viewer fetches a share p of a file, some byte is fetched with a chance of at most p, and a mark there passes with 1 − p.
One whole file in 64 is as good as any other way to spend 1.6%.

What is left is to have the CDN say which variant it would send, and to ask as more than one viewer.

| option | result |
| --- | --- |
| **A strong ETag, in the key** | Chosen. HTTP's own rule is that ranges may be joined only under one strong validator (RFC 9110, 15.3.7.3), and the loader joins ranges. It costs no request and no byte of the manifest, and no code can forget to compare it. |
| The same, only where a page can read it | CORS hides it by default, so the default would have been the unsafe one. A page that cannot read it stays out, and says why. |
| `If-Match`, which needs no exposing | It needs a preflight for each address, which doubles the requests. |
| `Last-Modified`, which any page can read | A packager writes both variants in the same second. |
| `Repr-Digest` | It would be proof, but few CDNs send it, and those can make an ETag of it. |
| The address after redirects | It has tokens and edges' names in it, so equal files would differ. |
| **Two tokens at the encoder** | Chosen, and required of an address that seems to have one. It needs nothing of the CDN, and finds any mark that all viewers get: one with two versions, drawn afresh for each file, passes eight files once in 256, and is still looked for in every later one. |
| A viewer that finds a difference tells the origin | One liar could turn the mesh off for all. |
| Trust that doubles, from one file to 63 | Five more whole files at each joining, for a case that two tokens find. |

A mark now passes only while the encoder's two viewers are given the same, marked or not, and the viewer's last range is just as theirs would be, ETag included.
So it spares the length and the tail, and either the CDN gives two contents one strong ETag, or it marks whole files but not ranges. The ETag of nginx is the same for files of one length that are written in one second.
We did not refuse that form, since it would shut out most origins for a case that needs all three. That was [reversed](a-guest-at-the-cdn.md#watermarks) for streams with tokens.

A mock CDN put one of two marks a quarter of the way into each file, by token. Each row is one run of hls.js, Shaka and video.js, for about 45 s.

| who is marked | from | ETags | files that were not the player's own |
| --- | --- | --- | --- |
| all | the start | the same | 0 of 69, since nothing was shared |
| all, but the encoder's two agree for six files | mid-stream | the same | 9 of 84, until those differed |
| not the encoder's | mid-stream | a hash | 0 of 83 |
| not the encoder's | mid-stream | the same | 27 of 85 |
| not the encoder's | the start | the same | 8 of 69, all of one viewer whose first whole file matched |
| not the encoder's, and not in ranges | the start | a hash | 25 of 68 |

The price is that a server with no ETag or a weak one, as Express has, is not shared until that is changed. Nor are byte ranges of one growing file, whose ETag is another for each viewer. Each cause is named.

## A tail with picture in it

The encoder finds the video's samples, or the packets of its PES, and goes back until four runs of 1 kB have each kept half their size under deflate. The manifest says how far that is, and viewers buy all of it in their last range.
A file in AES-128 cannot be read, and need not be: in CBC its last bytes depend on all that came before. The encoder locks the file, since only it has the header, and the origin no longer sees any in the clear.

| ffmpeg's `testsrc2`, 2 s at 360p, with 128 kbps of sound | the file | its tail |
| --- | --- | --- |
| MP4, with no sound or with that first | 167 or 200 kB | 4.1 kB |
| MP4 that ends in its sound | 200 kB | 35.8 kB |
| The same, with filler up to 2 Mbps | 532 kB | 39.9 kB |
| MPEG-TS | 212 kB | 9.9 kB |
| MPEG-TS with null packets up to 3 Mbps | 741 kB | 19.1 kB |

So padded files, which had been left out, are now shared. A second range for the picture's end would spare the sound, but CDNs charge for requests. A key from the first bytes would come from a key frame, but the mesh carries the front.

## The cipher

Each was timed on 750 kB in Go's wasm under Node 20, three times, on a busy machine.

| | MB/s |
| --- | --- |
| AES-128-CTR, as before | 49 to 55 |
| AES-128-GCM in records, as RFC 8188 has it | 26 to 27 |
| **ChaCha20-Poly1305 in records** | 111 to 132 |
| ChaCha20 alone | 185 to 207 |

We had guessed that an AEAD would cost more than what it replaced. Only the download grew, by 11 kB of 1,049. Bare ChaCha20 would keep every offset, and the signed digests already authenticate, but its package warns against using it alone.
Records let a viewer seal the range that it has bought, and pass that on. Their tags add 0.39% to what the mesh carries, and a range grows by half a record at each inner end. The saving is counted in the CDN's own bytes.
The simulator has no lock, so its figures leave both out, and take every tail for 4 kB.
