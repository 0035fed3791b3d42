# feed-1: One lost packet put the sound behind for good

**Found by** the independent review of f5c650e.

**Showed.** With 48 kHz sound, a lost packet at time T made the sound T late. So did a drift of 50 ppm. At 100 s it ended the feed.

**Cause.** The AVI pipe had no timestamps, so ffmpeg's `aresample` had to pad the sound from time zero. At 48 kHz its first correction restarted it, and it padded from zero again.

**Mended.** The pipe is Matroska, and ffmpeg corrects nothing. `feed/sound.go` joins each packet to the last, unless its timestamp is over 10 ms away (more, if they jitter), when it goes where it says.
Drift is followed a sample at a time. So no error can outlast its packet. Forcing the resampler on mends this case alone, and not [feed-2](feed-2.md).

Live, over SRT and RTMP, at 44.1 and 48 kHz, a tone began in the same frame as a light in all 24 runs: after a lost packet, a silence of a minute, and timestamps that passed 2³¹ and 2³² ms.

**Tests.** `TestSoundAt48kHzStaysInStep`, `TestSoundFollowsAClockThatDriftsOrJittersWithoutABreak`.

**Cost.** Matroska holds a picture back until the next packet, which is at most a frame.

**Later.** Over RTMP, one packet of sound stamped an hour ahead silenced that hour, since ffmpeg writes none with an earlier time than the last. [feed-10](feed-10.md) has the cure
(`TestOnePacketOfSoundFromTheFutureCostsNoMore`).
