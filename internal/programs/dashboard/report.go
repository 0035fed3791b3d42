package dashboard

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

const (
	// ReportPath is where, on an origin's public port, relays post their reports. They do so every ReportEvery,
	// or every RetryEvery once they have long been refused.
	ReportPath  = "/report"
	ReportEvery = 2 * time.Second
	RetryEvery  = 10 * time.Second

	reportContext = "layermesh relay report\x00"
	// mostRelayed is far more viewers than a relay takes.
	mostRelayed   = 1 << 16
	longestReport = 1 << 14
)

// Relay is what a relay says of itself.
type Relay struct {
	Tag      string `json:"tag"`    // of the broadcast's name and key together
	Key      string `json:"key"`    // the relay's own, which signs its reports
	Server   string `json:"server"` // tells this process from others with that key
	Name     string `json:"name,omitempty"`
	UptimeMS int64  `json:"uptime_ms"`
	TimeMS   int64  `json:"time_ms"` // on the broadcast's clock
	OK       bool   `json:"ok"`      // it has the base, or word of a pause

	Children int `json:"children"` // places that are held
	Queued   int `json:"queued"`

	// Addr is its own in the mesh, for the census to leave out.
	Addr mesh.Addr `json:"addr,omitempty"`

	SentBytes int64 `json:"sent_bytes"` // in every way, since it started
	HLSBytes  int64 `json:"hls_bytes"`
	MeshBytes int64 `json:"mesh_bytes"` // of video
	// HLSSegments counts those that it has served: the blanks, and then those of each layer.
	HLSSegments [stream.MaxLayers + 1]int64 `json:"hls_segments"`
}

// KeyText writes a relay's key as reports and settings have it.
func KeyText(key ed25519.PublicKey) string { return base64.RawURLEncoding.EncodeToString(key) }

// Sign returns the body of a report: a signature, then JSON.
func (r Relay) Sign(key ed25519.PrivateKey) []byte {
	r.Key = KeyText(key.Public().(ed25519.PublicKey))
	text, _ := json.Marshal(r) // it has nothing that can fail
	return append(ed25519.Sign(key, append([]byte(reportContext), text...)), text...)
}

var errReport = errors.New("this is not a relay's report on this broadcast")

// openReport checks that a report is signed by the key that it names. It does not say whose that is.
func openReport(body []byte, tag string) (r Relay, err error) {
	if len(body) < ed25519.SignatureSize {
		return r, errReport
	}
	signature, text := body[:ed25519.SignatureSize], body[ed25519.SignatureSize:]
	if json.Unmarshal(text, &r) != nil || !r.isSound(tag) {
		return r, errReport
	}
	if key, _ := streamlink.ParseKey(r.Key); !ed25519.Verify(key, append([]byte(reportContext), text...), signature) {
		return r, errReport
	}
	return r, nil
}

// isSound reports whether it is of this broadcast, and its figures agree with each other.
func (r Relay) isSound(tag string) bool {
	_, keyed := streamlink.ParseKey(r.Key)
	return r.Tag == tag && keyed && max(len(r.Server), len(r.Name)) <= longestText &&
		min(r.Children, r.Queued) >= 0 && max(r.Children, r.Queued) <= mostRelayed &&
		min(r.UptimeMS, r.HLSBytes) >= 0 && r.HLSBytes <= r.SentBytes
}

func (r Relay) uptime() time.Duration { return time.Duration(r.UptimeMS) * time.Millisecond }
