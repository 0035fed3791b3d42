# feed-82: a film with no usual ending was broadcast again and again

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** The guide says to add `-- -re` for such a film. With that, one of 40 s was played for ever, and began again after a break.

**Cause.** The option had ffmpeg keep time, but the encoder knew a film only by its ending. So the mends to [feed-13](feed-13.md) did not reach it.

**Mend.** On the web, `-re` now stands for a film's ending. It is not passed on for any source that the encoder paces itself, since what is to be passed over would then come as slowly as if it were live.

**Test.** `TestAFilmWithNoEndingIsPlayedOnceIfItIsSaidToBeOne`.

**Cost.** A live feed on the web that is given `-re`, and has no usual ending, may now be silent for 30 s before it is called again, and not 4.
