package relay

import (
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"runtime"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/dashboard"
)

const (
	// A stream claims claimGrowth times what it is sending or has been asked for, so that its share keeps ahead of a crowd.
	claimGrowth = 1.5
	// leastUpload stands for a share of nothing, which a peer would take for a refusal to share.
	leastUpload = 1000
)

// Host is what the streams of one relay have in common: its UDP port, its upload, its cores and its key.
type Host struct {
	key    ed25519.PrivateKey
	name   string
	upload float64
	stack  *rtc.Stack
	client *http.Client // for the origin
	budget *budget.Budget
	memory int
}

// NewHost opens the UDP port. It does not look at [Config.Link].
func NewHost(cfg Config, log *slog.Logger) (*Host, error) {
	cfg.Network.Capacity = min(cfg.Upload, meshPerCore*float64(min(runtime.GOMAXPROCS(0), meshCores)))
	stack, err := rtc.Listen(cfg.Network)
	if err != nil {
		return nil, err
	}
	if most := float64(runtime.GOMAXPROCS(0)) * uploadPerCore; cfg.Upload > most {
		log.Warn("too few cores for this upload; using less", "mbps", most/mesh.Mbps)
		cfg.Upload = most
	}
	if cfg.Key == nil {
		_, cfg.Key, _ = ed25519.GenerateKey(nil) // the system's randomness cannot fail
	}
	stack.Identify(cfg.Key)
	return &Host{client: stack.NewClient(), key: cfg.Key, name: cfg.Name, upload: cfg.Upload, stack: stack, budget: budget.New(cfg.Upload), memory: cfg.Memory}, nil
}

// Key returns the public one, as the settings have it.
func (h *Host) Key() string { return dashboard.KeyText(h.key.Public().(ed25519.PublicKey)) }

// Limits returns those of the relay's port, which shares one upload with the mesh.
func (h *Host) Limits() httpd.Limits {
	counted := h.stack.Sent()
	return httpd.Limits{Upload: h.upload, Elsewhere: func() int {
		before := counted
		counted = h.stack.Sent()
		return int(counted - before)
	}}
}

// Close frees the UDP port. Close its relays first.
func (h *Host) Close() {
	h.client.CloseIdleConnections()
	h.stack.Close()
}

// claim returns the stream's share of the upload, given its demand and the bytes a second that it sends to the mesh.
func (r *Relay) claim(d demand, toMesh float64) float64 {
	held, waiting, _ := r.places.count()
	viewers := float64(held + waiting + 1)
	byBytes := headroom*(viewers*d.format.Rate(max(d.layers, 1))+d.hls+d.replays) + toMesh
	byPlaces := r.upload * viewers / float64(min(runtime.GOMAXPROCS(0)*placesPerCore, mostPlaces))
	return max(r.share.Claim(claimGrowth*max(byBytes/mostShare, byPlaces)), leastUpload)
}
