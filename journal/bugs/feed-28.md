# feed-28: a live slate was passed over as a repeat

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-13](feed-13.md), which caused it.

**How it showed.** A live feed at an address ending in `.mp4` or `.mkv` showed a slate, dropped, and returned. It stayed off air for as long as the slate had been on.
Talk that began over a slate that had been silent was passed over too: for that long, or for 5 s with any other ending.

**Cause.** The ending alone made it a film, which is never taken for live by its pace. And silence in the record stood for any sound.

**Mend.** If such a source keeps to real time for 5 s, its server is asked for its length. With none, it is live. Sound where there was none is new, unless the pictures alone fix the place.

**Tests.** `TestAStillWithAFilmsEndingIsPassedOverOnlyIfItHasALength`, and two cases of `TestOnlyWhatHasBeenBroadcastIsPassedOver`.

**Cost.** That is a second call, once in the encoder's life. A server that takes one caller at a time keeps the slate off air for some 6 s more.
A film whose server does not answer it, and sends no faster than real time, may be repeated after a break.
A live slate whose server makes up a length is still taken for a film, and stays off air for as long as it had been on. Nothing that it sends tells it from a film that comes slowly.
That is open, and `TestALiveStillWhoseServerMakesUpALengthIsNotPassedOver` shows it.

**Tried.** To believe a length only from a server that answers a request for a range. That test then passes. But a film from a plain server that sends it in real time is repeated, and `TestAStillWithAFilmsEndingIsPassedOverOnlyIfItHasALength` fails. It was not kept.

**No mend can serve both.** Take a live slate that has been on for a time T, and whose server states a length L. Take too a film of L bytes, which is a recording of that feed, sent at the same pace by a server that answers in the same way.
After a break the encoder gets the same bytes from each, at the same times, for T. It must pass over the one and play the other. It could only guess, from lengths that look made up.
