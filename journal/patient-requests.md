# Requests that can wait

**Decided.** A request for a block above the base says how long it may queue: until the block is 0.65 of the delay old, and at most 1.6 s.
The code is `core/peer/fetch/patience.go`. All figures are simulated.

## Where the uplinks went

`rtc-extra-time --viewers 800`, seed 1, over the scored minute, at 5548b2d6. Efficiency was 0.813.

| % of the sharers' upload | | the least |
| --- | --- | --- |
| video that is played | 82.0 | 89.5 at most |
| duplicates; unfinished layers | 0.9; 0.8 | 0 |
| headers of the slices' packets, which are 98% full | 7.2 | 7.7, for that much video |
| acknowledgements of slices (the split from the next is an estimate) | 2.1 | 2.3 |
| small messages: their acknowledgements; headers; bytes | 2.0; 1.8; 0.4 | 2.2 in all, with a request for each block |
| the slices' own headers; adverts that ride | 0.3; 0.4 | |
| manifests | 0.5 | |
| resends | 0.5 | 0.5 |
| handshakes | 0.2 | |
| idle | 1.0 | |

A viewer sent 134 messages a second: 62 slices, 41 requests for one block each, **15 refusals**, 11 lone adverts, 2.5 empty requests and 2.3 manifests.
So manifests and part-filled packets, which we had suspected, are small. The largest item that need not exist is the refusals, and the requests that they undo.

They follow from Little's law. A viewer keeps a request open with each of 16 parents, and is sent 27 blocks a second that way. The mean wait is then 0.55 s, and a parent
refused after 0.3. Those refused are common blocks of middle age, which rightly wait behind the young and the old. They were asked for again at once, of a parent as busy.
