# busy-7: The origin's tests asked for a link a moment too soon

**Found by** CI, once: `TestAGroupsSwarmsBeginWithAMemberDown` panicked in `Server.Link`. It passed 130 runs after that.

**Cause.** The tests' set-up of a group waited for the channel to have a link, and the server learns of that a moment later. `Link` must not be called until `Linked`.

**Mend.** The set-up waits for `Linked` too.
