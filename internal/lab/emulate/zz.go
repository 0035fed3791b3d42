package emulate
import ("layermesh/internal/lab/link";"layermesh/internal/core/mesh")
func (v *Viewer) L() *link.Link { return v.link }
func (v *Viewer) U(now mesh.Time) link.Usage { if v.link==nil {return v.outcome.Usage}; return v.link.Usage(now) }
