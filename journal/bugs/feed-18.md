# feed-18: a change of codec lost the sound

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** A transport stream went from AAC to MP2. The pictures went on, in silence, and nothing was logged.

**Cause.** ffmpeg chooses its decoders as it starts.

**Mend.** A live feed is opened again, with an error in the log, after three seconds that had errors from the sound's decoder and no sound between them. A gap in the sound, or some damage, does not count.

**Tests.** `TestAFeedIsCalledAgainOnlyIfItsSoundChangesCodec` and `TestALiveFeedsSoundReturnsAfterAChangeOfCodec`.

**Cost.** The picture is off for a few seconds, and a sender must call again, as after any drop.

**Later.** A live playlist is opened again too, now that this [repeats nothing](feed-13.md). So is any live feed that has gained a sound track, and then has no sound for three seconds
(`TestALivePlaylistsSoundReturnsAfterAChange`, `TestALiveFeedIsCalledAgainIfItsSoundMovesToAnotherTrack`).

A transport stream on disk is cut where its list of tracks changes the sound, and each part has an ffmpeg of its own (`feed/parts.go`, `TestAFileKeepsItsSoundThroughAChangeOfCodec`).
If no key picture comes with the change, what lies before the next is lost.

**Open.** The encoder does not see the bytes of a film on the web or a finished playlist, and to open it again would only bring it to the same place. Its pictures go on, in silence:
`TestAFilmOnTheWebKeepsItsSoundThroughAChangeOfCodec` is expected to fail. Nor is a file cut if it has options for ffmpeg, several programmes, or packets of 192 bytes, or on Windows.
And ffmpeg takes the first sound track that is listed, even if that is now empty.

**Tried.** The encoder fetched any address that ends in `.ts` itself, and cut it into parts as it does a file. That test then passed, and so did the six others of films and feeds on the web that were run.
But a live feed has the same ending, and [cannot be asked first](feed-29.md) which it is. So every such feed would change its client, and with it the meaning of ffmpeg's options for the web.
A source with a certificate of its own making, which plays now, gave no picture in a minute. Nor would it help a playlist. It was not kept.
