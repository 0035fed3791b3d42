package port

// Nothing that a CDN sends before TLS shows what it is, so the next door must know the addresses that this one has found to be a CDN's.

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/httpd"
)

// pullersEvery is how often new ones are written down.
const pullersEvery = time.Second

// KeepPullers gives a gate those in a file, and keeps that up to date until stop is called. Without it a CDN takes longer to get in.
func KeepPullers(gate *httpd.Gate, path string) (stop func()) {
	var sources []mesh.Source
	text, _ := os.ReadFile(path)
	for field := range strings.FieldsSeq(string(text)) {
		source, err := strconv.ParseUint(field, 16, 64)
		if err == nil {
			sources = append(sources, mesh.Source(source))
		}
	}
	gate.RecallPullers(sources)
	return repeat(func() time.Duration {
		var text []byte
		for _, source := range gate.NewPullers() {
			text = fmt.Appendf(text, "%x\n", uint64(source))
		}
		if text != nil {
			replace(path, text)
		}
		return pullersEvery
	})
}
