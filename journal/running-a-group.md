# How an operator sets up and changes a group

**Decided.** A group needs two settings, `members` and `member`. One command makes the secrets, and a pipe copies them. Each member puts its own public address in the signed list of servers.
Servers are changed by commands, and going on alone is a command too, so no dangerous word can be left in a file.

## The problem

Three machines must have the same key, name and tokens, and the same link. Somebody must say, once, that the broadcast is new: a blank group cannot otherwise tell a new name from three lost disks.
With one origin, `--new` left in a service's command line was already a hazard ([num-7](bugs/num-7.md)). Nothing here was measured, and only the chosen designs were built.

## The secrets

| option | why not |
| --- | --- |
| **`group new`, then `group export \| group import`** | |
| The first member makes them up as it starts, as one origin does | A blank replacement of that member would make up another key. |
| Derive the tokens from the key, and copy only that | A token that has leaked could not be changed without changing the link. A lone origin that grows has random ones already. |
| Copy only the key, and fetch the rest over the link | A blank member would not know which broadcast it is of until it had asked, so the link could not check that. |

A member with no token refuses to start. If it made one up, all would seem well until a failover, when the encoder would get a 401 and stop.

`group new` leaves a file, `begin`, which is removed once the broadcast has begun. It is safe in a backup, since it counts only while every member's disk is blank.

## The link

The link lists the members' public addresses, which are not the addresses by which they know each other. Settings could have listed both for every member, on every machine. Instead each member amends the signed list
with its own, and strikes out those who are no longer members. The same rule covers founding, adding, retiring, going on alone and a change of `url`. The price is that a member has no link until it has caught up.

The list is public, so a member is named in it by a keyed hash of its private address.

## Settings against commands

`trackers` and `relays` were settings before they could be changed by command. If the settings won at each start, a restart would undo a command. If the list always won, the released way of adding a relay would stop working.
So a member notes the settings that it last applied, and applies only the difference. A blank member that joins a broadcast in progress applies none, since its file may be months old.

## Replacing, and going on alone

`replace` retires first and adds second. The other order takes a group with one dead member to four, of which three must be running, while the newcomer is still catching up.
Before either step, the newcomer must have answered a handshake.

Going on alone could have been a flag, as etcd's `--force-new-cluster` is. Left in a unit file, that would split the group at the member's next restart. The command lives only in the memory of the process that takes it.
It needs every other member to be named, and is refused if any is heard within five seconds.

## The time after a reboot

A lone origin that has been rebooted still asks its lone trackers for the time, and their intervals now go through the same agreement as any other source. Their word is not signed, so they are heard only
then, only on a whole disk, and never to put the clock forward. With tickets they are not heard at all, which replaces a check against the `Date` header of the ticket site. A first version heard them
with tickets too, but a lone tracker that lied could then have brought back tickets that expired during the outage. The encoder gives the time in any case.

## Skips that were the race detector's

The origin's tests run dozens of origins and viewers in one process, with segments of 200 ms. Under the race detector their viewers skipped a segment in six runs of eight.
A goroutine that slept 5 ms at a time showed why. In two runs with the detector, the whole process stood still eight times for 70 to 120 ms, and one run had skips. `strace` put four of those stalls at the moment
when the detector maps its shadow memory afresh. In two runs without it there was no such stall, and no skip. So the tests now run both ways, and count skips only without it.
