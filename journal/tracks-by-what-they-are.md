# Tracks by what they are

## The problem

Five places chose a track by its position, and one chose again at every table. Talkback went on air, and languages swapped.

## The options

| key | fails when |
| --- | --- |
| PID or ID alone | A restarted ffmpeg gives PIDs out in order, so talkback takes the main track's. |
| Language alone | Talkback has the same one, or an advert has none. |
| **All of them, from the surest match down, each only if it has no rival** | Two tracks that nothing describes get new IDs in another order. |

Silence is the answer in any doubt, since a wrong track may be private. The first version took that too far, and an independent test of it found four plain feeds that were silent or wrong. So there are these exceptions:

- A feed that has only ever had one track has had no choice, and that track may have been a slate's or an advert's. If it goes, the choice is made afresh, unless the operator named it.
- The same list with other IDs throughout, as from a spare sender, is taken in order.
- A lone track with no language stands for the main one. If a track that was left out also had none, the tables of an advert and of that track alone can be the same to the byte. In a playlist, which is usually public and has adverts, it is taken for an advert. In a stream it is not.

## An advert that could be talkback

A sender has English on PID 257, and untagged talkback on 258, which is left out. It is restarted with one untagged track, which ffmpeg puts on 257.
In one case that is an advert's sound. In another, the English has been unplugged and it is the talkback. Let the talkback be playing the advert's
sound: the two streams are then the same to the byte, and come at the same times. The encoder does the same for both, so it either silences the
advert or airs the talkback. The second cannot be taken back.

## HLS

A relay could keep each label in the place where it first saw it, but two relays behind one cache would then disagree. So a track's number is a checksum of its label.
