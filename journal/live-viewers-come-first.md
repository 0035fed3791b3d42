# Live viewers and the encoder come first

**Decided.** A budget that is short goes by class, and within a class by source. Several went to whoever asked first.

| budget | first | last |
| --- | --- | --- |
| a capped CDN ([new-24](bugs/new-24.md), [new-25](bugs/new-25.md)) | the live base, from ordinary sources and then from crowded ones | replays, and then upper layers |
| a relay's ration ([sec-206](bugs/sec-206.md)) | places and televisions | replays |
| a relay's places ([lim-34](bugs/lim-34.md)) | those who have them, up to a source's part | newcomers |
| the admin port ([new-26](bugs/new-26.md)) | whoever shows the token in its first bytes | strangers |
| the origin's upload ([sec-207](bugs/sec-207.md)) | each of seeding and the page pays for its own packets | |

## What stays

Without tickets, a server sees only addresses and requests. Where strangers send just what an honest audience would, any rule treats both alike, and the honest case decides it.

- A hundred addresses at a relay ([K42](bugs/K42.md)), or that claim the CDN ([new-25](bugs/new-25.md)), may be a hundred viewers.
- Downloads of the page can hold seeding to three copies ([K43](bugs/K43.md)). To reserve all that seeding uses would leave arrivals nothing, since a busy seeder uses whatever it is given.
  The same downloads are a kick-off, where an upper layer is the right price for newcomers' pictures.
- Behind a CDN, the origin cannot tell whose replay a request is for. A stranger who asks for what is not cached can therefore use up the sixth of the upload that replays have. Live video loses nothing by it.
- `cdn_fill` stays `"base"` for replays too. A CDN charges by the byte, and the origin does not know the operator's purse, so no budget above the base is right for all.
- The admin port still defaults to loopback. A port of its own for the ingest would be as open to a flood as this one.
