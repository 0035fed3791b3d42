# time-2: a step of the origin's clock made every picture late

**How it showed.** After a step of 3 s, a viewer played 2.7 s late until its next Hello, which in a large audience is 17 minutes.

**Cause.** Nothing but a tracker's answer could change the bounds, and nothing made the viewer ask.

**Mend.** The origin signs no manifest over a delay and a segment before it is due. One that comes sooner by the bounds refutes them: the viewer plays
nothing and asks at once, and ignores a tracker that is still on the old clock. One that merely comes before it should have been made may be an eager
encoder's, so the viewer plays on, and asks until an answer is quick enough to tell.

**Tests.** `TestAViewerNoticesAStepOfTheOriginsClock`, `TestAViewerThatKnowsItsTimeToBeWrongPlaysNothingUntilItIsPutRight`,
`TestAnEncoderThatIsAheadOfItsTimetableCostsAHelloOrTwo`.

**Cost, and what is left.** A step, or an encoder that gets ahead of its timetable, makes the whole audience say Hello. What plays between the step
and the first manifest after it is still by the old clock. A step back, or one forward by less than the quickest manifest takes to come, leaves no
evidence, and stands until the next Hello.
