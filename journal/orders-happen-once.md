# An order happens once, whole, and in time

**Decision.** Each of the operator's changes has a random ID and an end, 10 s after it arrived, on the broadcast's clock. No leader makes its entry after the end, and the log
remembers the ID until an entry's time has passed it. Entries' times never fall, so by the time that an ID is forgotten, every leader refuses it. The log used to keep the last 32 IDs, and no time.

- A member first confirms that it is current. It then names the match that a bare `start` or `end` means, and refuses if it had to wait and that has changed.
  At first it refused at the first failure to confirm, but then any stall of half a second failed an order.
- A request that lay in a frozen machine's buffers arrives with no sign of its age, but with the end of its connection behind it. So a member waits 20 ms to see that. `match` also sends `expires`.
- A change that has nothing to do still commits an entry. Before, a member judged "done" from its own list.
- A replacement is checked whole, and its first entry names the member that the next must add. Any leader makes that entry first. Raft's joint consensus was the other choice, but catching up and
  snapshots would have had to know of two sets of members. To add before removing leaves two of four running beside a dead member, and the newcomer could not catch up.

## The list of servers

Which settings each member last applied, and which servers a command has named, are in the log beside the list. They were in a local file. Settings never change a server that a command has named.
"Edit, retire, restart" and "retire, edit, restart" look the same at the restart, so one must win, and only the command was confirmed. A finer rule, by which an edit wins if the member
has started since the command, was dropped: an old settings file that comes back with a backup would undo a retire.

## Cost

An order takes two confirmations and 20 ms more. A server that a command has named can be changed only by command.
