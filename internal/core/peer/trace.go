package peer

func (p *Peer) Trace() (y, use, late float64) { return p.tide.Trace() }
