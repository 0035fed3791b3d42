# The latest decision stands

## The problem

The rollout and the servers can be changed by a command, or by an edit of any member's settings. Release 0.5 kept each member's settings in
the log, and took any difference from them for a new order. Independent tests showed five ways in which that undid `rollout 0`, or listed a
relay again: an edit made while the member was down, a restored machine, a blank disk, a deleted line, and a new broadcast. The rollout and
the servers each had their own version of the rule, with different holes.

## The rule

It is in `internal/programs/origin/decision`.

1. The latest confirmed decision stands, through restarts and into the next broadcast.
2. An edit is a decision only if it is shown to be later. Each member notes, on its own disk, what its settings said after it had seen each
   decision. An edit counts if nothing has been decided of that subject since. One that is found at a start, and would raise the rollout or bring
   back a server, also needs every member's settings to agree.
3. Where nothing has ever been decided, any member's setting counts.
4. Where the last decision may have been lost, the mesh is off and relays are withheld.

A command still outranks every edit for the server that it names, as the manual promised. The programme has no settings, so only the first
part applies to it, in `Programme.Merge` ([orders-undated](bugs/orders-undated.md)).

## Options

Only the last was built. The others were rejected on these cases, by reasoning.

| option | where it fails |
| --- | --- |
| Compare the file's time with the decision's | `cp` gives a restored file a new time, and the variables have none. It also trusts two machines' clocks. |
| Keep the note in the log, as 0.5 did | A restored machine's settings differ from the log's note, and look like an edit. |
| Count only edits made while the origin runs | The servers are read only at the start, and Helm changes a setting by a restart. |
| Count only edits towards the safe value | An operator could never add a relay in the settings. |
| **Keep the note on the member's own disk** | A restore brings back the note with the settings, and a blank disk has none. |

The file's time is still used in one direction: a file that is older than the one noted has been put back, and [may only turn things off, or name a CDN](bugs/settings-rolled-back.md).

## What cannot be told apart

An old file that is written anew, on a member whose disk is intact and has seen the last decision, has the same bytes, times and order of
events as an edit to the same text. In a group, the other members' settings outvote it. At an origin that is alone, or if it is written while
the origin runs, it counts as the edit that it cannot be told from.

## A new broadcast

Each member reads its own ledger of the last broadcast, and the latest is taken once all have had their say. Nothing from the settings is
listed before that, so a stale member lists no relay even for a moment. The first design carried the decisions in the notes. But a note lags a
confirmed command, release 0.5 wrote none, and only a ledger can tell that it is a copy.

## Beside members of 0.5

Such a member rewrites a memo at once without the fields that it does not know. A member that put them back would fight it for ever. So dates
are written only with a decision, and a decision with no date is compared by its value. Until the last member is upgraded, that one follows its
own rule.

## Wrong guesses

- A note that survived its ledger was believed at first. `TestAMemberWithOtherSettingsAndAnEmptyDiskSaysSo` failed, and it is now void.
- The first version let any edit through that the note allowed. One member's file, put back by a plain `cp`, then turned the mesh on.
- Doubt was first counted against the new broadcast's members. One origin that began a group of three would have lost its relays.

## Costs

- Two small files in each channel's folder, and one synced write to one of them for each decision.
- An edit is ignored, with a warning, if a decision on its subject was made while that member was down, even if the edit was in fact later.
- To bring back a removed server by the settings, a group must edit every member's. A command still does it at once.
- A moved folder that begins a new broadcast now needs its relays and rollout again, as one that resumes did already.
- A new broadcast lists no relay or tracker from the settings until every member has listed itself, which takes about 0.2 s.
