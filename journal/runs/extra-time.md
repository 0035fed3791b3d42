# The harder target at full size

## The questions

1. With 300,000 viewers three seconds behind live, is the mesh limited by its depth or by full uplinks? Stand-ins of 1,500 to 8,000 viewers can be made to show either, and quicker first hops gain 0.07 in the one and nothing in the other.
2. What do the changes that gain at a small size gain there?

One run of `rtc-extra-time` needs 32 cores and over 42 GB to itself for half an hour. So these ran, one after another, on one borrowed machine of that size.
