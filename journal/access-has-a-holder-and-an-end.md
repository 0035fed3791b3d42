# Access has a holder and an end

**Decided.** Whatever opens paid or private video is tied to who may hold it, and stops working by itself. Before, each secret was derived once from the signing key, and worked for anyone for good.

| what | holder | end |
| --- | --- | --- |
| an older segment's address ([new-14](bugs/new-14.md)) | one who showed a ticket | five to ten minutes |
| a relay's secrets ([sec-201](bugs/sec-201.md)) | the relays that are listed | when any relay is struck out |
| the input lent to ffmpeg ([new-15](bugs/new-15.md)) | the encoder's user | with the opening |
| consent on a phone ([lim-29](bugs/lim-29.md)) | one network | when its connections die |
| a member's copy of paid video ([sec-203](bugs/sec-203.md)) | a member that demands tickets | |

## The relays' secrets

A random salt is kept in the log beside the list of servers, and goes into both secrets. Three other ways were worked through on paper:

- Deriving the secrets from the set of listed relays needs no state. But then adding a relay ends every viewer's passes, just when the operator is short of capacity.
- A counter comes round again after a lost disk.
- A path for each relay's key needs every member to have met that relay, which one behind a balancer may not have.

**Cost.** After a retire, each viewer of a relay or the CDN is refused once, and asks for new passes. Through a CDN those reach the origin, at up to 1.3 kB each. That has been tried with four viewers, and not with a crowd.

## What no default can do

**A retired member** ([new-16](bugs/new-16.md)), and **a restore with no witness** ([sec-202](bugs/sec-202.md)), have their own entries.

**Handing out the HLS secret.** It signs televisions' sessions and names their segments. If the origin handed it out and never changed it, every relay that was ever listed could open paid video for good.
If it changed with the others, each retire would end every session, since a television cannot renew one. To honour the old ones is to honour the retired relay's forgeries, which are the same bytes.
That was first taken as a reason to refuse televisions by default. But sessions that end at a retire are better than none, so the origin now hands out one that changes ([sec-222](bugs/sec-222.md)). The flag stays because command lines use it. On Linux it is wiped from the process's arguments.

**A proxy that hides addresses.** The tracker sees every visitor at one private address, under a public name. It sees just that in an office whose router turns packets back, where the viewers are neighbours and must probe each other.
To refuse private candidates whenever `url` is public would cut those off from each other, and an intranet's names look public too. A proxy that ends TLS does show, and a viewer can tell where a standalone tracker is. Both are now safe by default ([K44](bugs/K44.md)).

**A file in Compose.** The packaged service now plays a file once. Docker's `on-failure` does not bring a container back after a reboot, so the Compose example, which has no file in it, keeps `always`.
