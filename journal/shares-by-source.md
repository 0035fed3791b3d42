# Three more things are shared by source

**Decided.** No source counts for over a sixteenth of the origin's children. A source that asks for the player twice in a minute is served with the floods. Strangers on
the admin port share a few connections and requests, and whoever has shown a token is outside that.

The figures are real, from `make floods`, with 30 viewers for 26 s, on a loaded machine.

## The origin's children

400 children from one address, who take nothing and falsely need the base, were most of the origin's sample of the mesh. It offered them nearly every first copy.

| option | verdict |
| --- | --- |
| One vote for each source | Not built. Thirty viewers behind one NAT would count for no more than any one stranger. |
| Share out only the places | Not built. A small audience leaves most places free, and the liars would still be the majority. |
| Doubt a child that declines what it needs | Not built. Liars would take the blocks, at little cost. |
| Cap each source's weight, and have the largest make way | Taken. It should change nothing where each viewer has its own source, but that was not measured by itself. |

A child's source is the address that answered its ICE checks, since it need not have come through the origin's own tracker.

From one address the flood cost 180 skips of 810 before, and **none** of 780 after, at a load of 95 on 32 cores. An earlier run at a load of 144 had 2, each of one viewer.
**From 100 addresses it still costs 270 of 780.**

## Downloads

A source became heavy by what it had been *sent*, which among a hundred took two and a half minutes. A newcomer got 503 meanwhile, and no picture in 10 s. Now what it *asks* for
counts too, and under the same flood from 100 new addresses the newcomer had the page in 0.4 s and a picture in 1.0 s. Sources that ask only once cannot be told from a crowd.

## The admin port

The public port's gate was not reused: its small buffers and turns would hold a distant encoder to a few megabits a second. `httpd.Guard` only counts strangers.

## Three floods that had cost five skips each

Vain offers, UDP junk and goodbyes, each from 100 addresses, cost none at a load of 38 to 59 on 32 cores, with all 10 Mbps sent. At a load of 146 to 217 they cost 6, 0 and 0, though
only 3.7 Mbps of the offers got sent. So the skips follow the machine's load and not the flood's strength. We did not catch a starved viewer in the act.
