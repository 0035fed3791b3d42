# time-8: a segment could be played 80 ms after it was due

**Found by** the independent review of f5c650e.

**How it showed.** A viewer short of CPU handed over segments that it knew to be past due.

**Cause.** The allowance that bounds a whole segment apart need, and that for a late timer, were given to every viewer.

**Mend.** Nothing is played once the later bound has passed the deadline. The one exception is for bounds about a segment apart, which leave no other
moment, and it lasts 30 ms from the time that was planned.

**Tests.** `TestNothingIsPlayedOnceItIsSurelyPastDue`, `TestNoPlayIsLateOrOverASegmentEarlyOnAnyPath`.

**Cost, and what is left.** A timer that is 250 to 330 ms late now costs a skip.
