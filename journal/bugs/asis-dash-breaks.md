# asis-dash-breaks: a DASH break with no length stopped all sharing, and one in other sizes was `no_feed`

**Found** by an independent test of the clients.

**Cause.** An event's message was never read, so one with no `duration` was no break. A period that lacked a rendition's size was passed over, and its break with it.

**Fix.** The message is read, as XML or base 64. A break lasts for the event's duration, or else the message's, or else until the next splice in.
In a break, any representation shows how time goes by, and a manifest that is all break keeps the renditions from before.

**Tests:** those named `TestABreakOfDASH…`.

**Left.** With no length, the end of an inner advert ends the break, and a splice out with no splice in costs ten minutes of sharing. A binary `time_signal` needs the event's `duration`. Adverts in other sizes are seen only while the period with their break's event is in the manifest.
