# orders-false-seal: can a disk image seal a part of a match as whole?

**Found** by reading, and listed as a limit with no proof. Nothing in the program was changed for it.

**What was tried.** With no witness, an image is the same as a crash at the moment it was taken, followed by an outage. So a real origin and its
encoder were killed in a match, the receipts were deleted, and the match was ended after a restart. The export said `19.6s is missing`, and with
a new encoder, `20s`. An image from within a match therefore never says `no holes`, since the time that it lacks is a hole.

**What is left, and why.** The image is from before the match, the match is played and lost, and the operator starts it again with no archive,
receipt, tracker or viewer that remembers. The origin's disk and inputs are then exactly those of a restart before a late kick-off, so no program
can answer differently in the two. Doubting every match after a restart would be the only other answer. What is sealed does have all the video
from that second start to its end.

**Test:** `TestAnImageThatNothingGivesAwayCountsWhatItLacksOfAMatchAsMissing`, which passed at once.
