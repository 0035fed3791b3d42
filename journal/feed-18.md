# feed-18: a change of codec lost the sound (partly open)

**Found by** an independent tester of the clients.

**How it showed.** A transport stream went from AAC to MP2. The pictures went on, in silence, and nothing was logged.

**Cause.** ffmpeg chooses its decoders as it starts.

**Mend.** A live feed is opened again, with an error in the log, after three seconds that had errors from the sound's decoder and no sound between them. A gap in the sound, or some damage, does not count.

**Tests.** `TestAFeedIsCalledAgainOnlyIfItsSoundChangesCodec` and `TestALiveFeedsSoundReturnsAfterAChangeOfCodec`.

**Cost.** The picture is off for a few seconds, and a sender must call again, as after any drop.

**Open.** A file or a playlist is not opened again, since it would go back to its start: `TestAFileKeepsItsSoundThroughAChangeOfCodec` is expected to fail. To seek would need times that do not jump, which
such a file seldom has. Sound that moves to another track of the stream draws no error, and is not followed either.
