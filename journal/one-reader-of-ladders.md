# One reader of ladders

**Decided.** `video/playlist` opens a ladder, chooses from it and follows its tracks for both encoding and passthrough. A follower holds a *track*, which is known by what it is, and not an address.
