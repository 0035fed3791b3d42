# One message for the viewer

**Decided.** One package, `programs/explain`, chooses what a viewer is told about the broadcast, for the page and for `watch`. There is a message for each thing that a viewer can do,
and not one for each fault. A message claims only what the facts prove. When they prove nothing it is "The broadcast is not reaching you", which is true whenever there is no picture.

## The problem

Three layers each had words: the core's reason, the transport's diagnosis, and the page's state. The page put the latest diagnosis under whichever heading the state gave.
With its origin stopped for 20 s, a viewer saw up to eight messages. These were recorded in Chromium at fb405c5, after "Joining":

| the truth | what the viewer read, in turn |
| --- | --- |
| The link was cut within its name | no word from the broadcaster; "the broadcast may be over, or the link wrong" |
| Nothing was listening | the same two |
| The site's policy refused the tracker | no word from the broadcaster; "Waiting for a turn to join... as when many arrive at once" |
| UDP was blocked | "You are in the queue", with too little reaching it; the same heading, with a firewall, UDP and a relay |
| WebRTC refused to start | "You are in the queue" |

None of them fired `error`. Now each gets one message after "Joining". So does each of three viewers whose origin is killed or frozen for 20 s, until the picture is back.

## What counts as evidence

- **A slow socket is not a crowd.** The transport said so after 2 s. But a frozen origin is as slow, and a socket that a policy refuses has an `error` and never a `close`, which the page did not listen for.
  The rule is deleted. A viewer in a real crowd reads "Joining" for up to about 13 s, and then the message that is always true.
- **A wrong link needs the tracker's word.** It used to hang up on a bad proof in silence. Inferring a wrong link from a hang-up was considered, but a tracker that is full or dying hangs up too. It now sends one byte first.
- **Failed handshakes blame the network only while the broadcaster is heard.** When the origin dies, the viewers who are left fail to reach each other as well. And the firewall may be the broadcaster's, so the message does not say whose it is.
- **A policy is known from the browser's report of it**, and is blamed only if it has refused every server that was tried.

## Keeping it steady

Signed or stated facts are shown and withdrawn at once: a picture, a pause, a refused ticket, a wrong link. Any other cause must last 5 s, and is kept for 10 s after its evidence has gone.
If causes keep changing, none lasts, and the general message is shown. "Joining" never replaces a message of trouble, so an outage ends with a picture and not with one more message.

At first a signed pause replaced any message at once. But an origin that wakes from a freeze signs one for a second or so, and viewers read three messages. So after "not reaching you", a pause too must last 5 s.

Holding the first message until the picture returns would be simpler, and was not built: a viewer who was told "off air" would go on reading that after the origin had died.

## The same kind of fault in the controls

**A refusal was undone by a key**, because the focus had been moved to the list of limits. Moving it elsewhere would have mended only that path: the list also keeps the focus after "Don't share" is chosen in it.
So a viewer who does not share has no list, only a button that brings the question back. A list that was opened with a pointer hands its keys to the player.

**The browser's own controls** kept the keys once they were clicked, and their full screen is the video's alone, where no message can be shown. The page can change neither, so it now draws its own buttons.

**Mobile data** cannot be detected in Safari or Firefox. The choices were to share and be wrong on mobile data, never to share, or to share only when the viewer offers, each time. The last was chosen.
It costs the mesh most iPhones' upload. That was not measured, but [efficiency falls from 0.84 to 0.76](consent.md) as those who refuse go from 25% to 90%.

**HLS is offered, and not started**, where there is no Media Source, because the browser plays it without checking the signature.

## Pictures on time

Two open bugs of the screen had simple causes.

- [screen-11](bugs/screen-11.md): a computer that faltered steadily learnt a margin, and then wore it away while it was still needed. The margin now wears only after 30 s without a lost moment.
  In the model, a video that loses 0.45 s every 8 s runs 100% of the time, against 91 to 95%.
- [screen-10](bugs/screen-10.md): with a long buffer of sound, `currentTime` runs ahead of the pictures, and hid a late start. A start is now judged by when the cued picture left the screen.
  In the model, with buffers of 0.15 to 0.6 s, pictures were up to 0.59 s late, and now none is. The first attempt corrected the time only while the cued picture stood. With a buffer of 0.6 s that never played at all,
  since the start was taken to be over as soon as a picture moved.

Real, with PulseAudio holding the sound for 0.7 s, old and new side by side six times: the old page showed from 3 to at least 19 pictures late in a run, mostly in bursts at its first starts. The new one showed 1 or 2, each alone.
One earlier run of the new page, beside an encoder on the same cores, showed 10 late after it had learnt. That was not traced.

Judging by pictures could have cost a busy page good starts, since it hears of them late. Six Chromiums, half on each page, ran with fourteen busy loops on four cores and every fourth segment skipped, three times for 60 s.
The old page showed 11,073 pictures and dropped one segment, and the new one 11,150 and none. Neither showed any late.

What is left are limits. A tab that gets too little of the processor drops segments rather than show them late. A browser that was stopped [draws what it had ready](bugs/screen-1.md).
And a video must be let go as long before its first picture is due as its sound takes to start, showing that picture meanwhile, which [no page can hide in picture-in-picture](bugs/screen-15.md).

## Size

The page was 995,692 bytes with brotli, and all this made it 1,004,186. Compiling ten more packages without inlining saved 3 kB with gzip and cost 0.7 kB with brotli, so it was not kept. The limit was raised by 40 kB.
