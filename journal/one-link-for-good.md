# One link for good

A channel is one broadcast that never ends, and a match is a range of its segment numbers.
