# What a log in doubt believes

*What this says of witnesses is superseded by [a later design](a-match-is-whole-only-by-proof.md). Matches' IDs, and when a group is in doubt, are still as here.*

**Decision.** A log that may have lost entries holds its live match off air, and learns from witnesses. What it learns only moves a match on, from scheduled to live to ended.

| witness | shows |
| --- | --- |
| A viewer or standalone tracker | The signed programme, before its manifest. |
| An encoder's receipt | Its match's ID and first segment. |
| `Layermesh-Air` | Whether the encoder has since been told that no match is live. |

A held match goes on at the operator's word, or if an encoder's next segment follows on from a receipt of that match. `Layermesh-Skipped` alone would not do for that: by the guide, an encoder may count refused segments in it.
What is learned is signed under a version only one above the last. Under the present time it would replace the copy of a viewer who had yet to show it.

Such a log also serves viewers, and signs its list of servers, once an order or an encoder has shown that it is the one in use. In a match it signs no notice until it has jumped, since it cannot say which segment is the newest.

**Matches' IDs** are never given faster than ten a second after the first thousand, counted from the broadcast's start. So a restored log can pass all that it may have given. The cost is long IDs after a restore.

**A group** is in doubt if a majority of its disks are blank or copies. The first attempt counted every blank disk, and the model jumped on 3 seeds of 3,000: a member that had just been added, and had never run, was counted beside one real loss.
The log now names such members. The cost is that two lost disks of three always make a gap.

A channel with no programme is held like a live match ([order-40](bugs/order-40.md)). That was first thought impossible, since such a channel was promised to resume by itself.

## What cannot be known

- An encoder that was cut off before a match ended says what one that was on air says. Only a viewer or tracker corrects it.
- A clock that is slow by less than the time since the last known segment looks like a shorter outage. One that is over a minute behind that segment is refused.

## What an independent test of these fixes found

- The match was first joined to the receipt with no space, and released encoders then kept no segments.
- Dropping the matches that a viewer's programme passes over deleted one that had been postponed. They now stay.
- Slack for drift grew with each refused segment, until a held match aired. It is gone, and a restarted encoder no longer says `on`.
- A held match offered a free ladder, and then refused it.
