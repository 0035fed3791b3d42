# screen-8: a busy tab showed whole segments late

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** With the peer held up for 0.25 s as it handed over every third segment, 97 pictures of 314 were 0.22 s late or so. The page sought twice for
each, and reported them as shown.

**Cause.** The mend to [screen-1](screen-1.md) tells the page how long is left. The peer reckoned that when its turn began, and the page counted it from when it
was called. So whatever came between, such as copying the segment or collecting garbage, made the segment seem due that much later.

**Mended.** The peer reads its clock again just before the call, and takes off what has passed.

**Test.** `TestASlowHandOverMakesNoPictureLate`.
