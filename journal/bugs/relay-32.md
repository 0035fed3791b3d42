# relay-32: a queued viewer lost its turn whenever it dialled again

**Found by** a model's independent test of the mend to [relay-30](relay-30.md), whose author had recorded it as a cost.

**How it showed.** Six viewers queued at a lone relay, and four places fell free. They went to the first, fifth, third and fourth. The second never had one. Before that mend they went in order.

**Cause.** A relay forgot a viewer that had never had a place as soon as its socket closed, which is now every 4 to 12 s.

**Mend.** Each has a number in the queue, which the relay remembers for 5 s. The viewer is not in the queue meanwhile, so no place waits for one who has gone elsewhere. The same run now seats the first four, in order.
**Test.** `TestAQueuedViewerThatDialsAgainKeepsItsTurn`.

**Limits.** A place that falls free while it is dialling goes to the next. It loses its turn if it is away for longer, or if the relay already remembers 1,000 others who are away. Each server behind a name has its own queue. ([relay-50](relay-50.md) has since made the 5 s a minute.)
