package cdn

// Allowance returns the bytes a second of upper layers that a CDN can be expected to add to the mesh's.
func (p *Parent) Allowance() float64 {
	if !p.roster.sells() {
		return 0
	}
	return p.purse.rate
}
