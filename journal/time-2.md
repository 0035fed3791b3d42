# time-2: a step of the origin's clock made every picture late

**How it showed.** After a step of 3 s, a viewer played 2.7 s late until its next Hello, which in a large audience is 17 minutes.

**Cause.** Nothing but a tracker's answer could change the bounds, and nothing made the viewer ask.

**Mend.** The origin signs no manifest over a delay and a segment before it is due. One that comes sooner by the bounds refutes them: the viewer plays
nothing and asks at once, and ignores a tracker that is still on the old clock. One that merely comes before it should have been made may be an eager
encoder's, so the viewer plays on, and asks until an answer is quick enough to tell. It does the same if the promptest of eight is 350 ms sooner than
they used to be, or three quarters of a segment later, which is how a small step, or one back, looks.

**Tests.** `TestAViewerNoticesAStepOfTheOriginsClock`, `TestAViewerNoticesAStepThatIsLessThanItsManifestsTakeToCome`,
`TestAViewerNoticesThatTheOriginsClockHasBeenPutBack`, `TestAViewerThatKnowsItsTimeToBeWrongPlaysNothingUntilItIsPutRight`,
`TestAnEncoderThatIsAheadOfItsTimetableCostsAHelloOrTwo`.

**Cost, and what is left.** In a simulated cup final, a change of pace draws one more Hello from about a tenth of the viewers.
A step, or an encoder that gets ahead of its timetable or falls behind it, makes the whole audience say Hello. What plays
between the step and the first manifest after it is still by the old clock. A small step, or one back, takes up to 16 segments to notice, and may be
hidden until the next Hello if the viewer has just come or its manifests change pace as much.

**Open.** Pictures are late meanwhile: by 350 ms after a step of 600. `TestNoPictureIsLateAfterASmallStepOfTheOriginsClock` is expected to fail.
[time-11](time-11.md) has the cost of the Hellos, and what would mend both.
