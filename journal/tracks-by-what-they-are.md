# Tracks by what they are

## The problem

Five places chose a track by its position, and one chose again at every table. Talkback went on air, and languages swapped.

## The options

| key | fails when |
| --- | --- |
| PID or ID alone | A restarted ffmpeg gives PIDs out in order, so talkback takes the main track's. |
| Language alone | Talkback has the same one, or an advert has none. |
| **All of them, from the surest match down, each only if it has no rival** | Two tracks that nothing describes both get new IDs. Both are then new, and the broadcast is silent. |

Silence is the answer in any doubt, since a wrong track may be private. There are two exceptions, because the manual promises to stay on air through a change of track. A lone track with no language stands for the main one, unless a track that was left out also had none. And a feed that has only ever had one track follows it into another language if its ID is the same or the sender has called again, unless the operator named it.

## HLS

A relay could keep each label in the place where it first saw it, but two relays behind one cache would then disagree. So a track's number is a checksum of its label.
