package wire

import "time"

// VisitLasts is how long a viewer stays after an Introduction, to be introduced to others. It then hangs up,
// unless it is on the panel, is a child of the origin, or still has need of the tracker.
const VisitLasts = 3500 * time.Millisecond
