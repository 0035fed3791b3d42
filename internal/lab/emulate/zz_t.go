package emulate
import "layermesh/internal/lab/link"
func (v *Viewer) Use() link.Usage { if v.link == nil { return v.outcome.Usage }; return v.link.Usage(v.link.Now()) }
