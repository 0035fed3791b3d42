# ops-2: the dashboard overstated what was saved, and left out viewers at relays

**Found by** the independent review of f5c650e.

**How it showed.** `saved_bytes_total` grew after each pause with one viewer, whom the origin fed. Viewers on a relay's WebSocket were not counted (K51).

**Cause.** Each second's saving was floored at zero, though video is sent a delay before it is played. Those viewers report to no tracker.

**Mend.** The balance is carried over, and the counter is the highest that it has been. The origin asks each listed relay's `/healthz` every 5 s, and shows those viewers apart. Adding them to the census counted
a newcomer twice for 20 s.

The check of the promises then found it still growing by up to 7 s of video at each pause, since a report is that old. Now no more is counted as played than was made. After a pause it can be that much too low instead.

**Tests.** `TestNothingIsSavedOnAViewerThatTheOriginFeeds`, `TestViewersAtARelayAreCounted`.

**Cost.** Of several servers behind one listed name, only the one that answers is counted. The census is still a sample, on the viewers' own word.
