package admission

// Headers, acknowledgements and control are already taken out of a cover, so these hold on any wire.
const (
	// Beyond SpareCover there is upload for a newcomer to begin with segments that were under way when it came.
	SpareCover = 1.12
	// Under TightCover nobody takes more than the base, since others may be waiting.
	TightCover = 1.22
	// RoomyCover is where a mesh can afford haste: a first picture at once, or a
	// late segment fetched twice over.
	RoomyCover = 1.53
	// EndlessCover is more than anyone needs.
	EndlessCover = 100
)

// Room is the cover that a viewer may count on to hurry, or to take more than it needs.
type Room float64

// Towards returns how far it has come from TightCover towards an ample cover, from 0 to 1.
func (r Room) Towards(ample float64) float64 {
	return min(max((float64(r)-TightCover)/(ample-TightCover), 0), 1)
}

// Haste returns how far it has come towards RoomyCover.
func (r Room) Haste() float64 { return r.Towards(RoomyCover) }

// Roomy reports whether it is there.
func (r Room) Roomy() bool { return r.Haste() >= 1 }
