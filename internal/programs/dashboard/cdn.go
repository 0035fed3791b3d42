package dashboard

import (
	"time"

	"layermesh/internal/core/servers"
)

// cdnWindow is how many points the CDN's rate is averaged over. Each viewer on the panel reports twice in that time.
const cdnWindow = 14

// CDN is the operator's cache, as the origin knows it.
type CDN struct {
	Address   string            `json:"address"` // empty if there is none
	Cap       float64           `json:"cap"`     // bytes a second, or 0
	Allowance servers.Allowance `json:"-"`
	// Problem says why the origin could not fetch its own video through it, if it could not.
	Problem string `json:"problem"`
}

// Access lets one of the operator's relays fetch objects from the origin.
type Access struct {
	Pull   string `json:"pull"`             // the secret path, on the origin's public port
	Secret []byte `json:"secret,omitempty"` // from which the objects' addresses are made, if there are tickets
	// Relays is the addresses that were listed when these were made. No other may have them.
	Relays []string `json:"-"`
}

// cdnRate returns the bytes a second that viewers have lately taken from the CDN.
func cdnRate(history []point) float64 {
	var bytes float64
	var elapsed time.Duration
	for _, p := range history[max(len(history)-cdnWindow, 0):] {
		bytes, elapsed = bytes+p.drawn, elapsed+p.elapsed
	}
	return bytes / max(elapsed, Interval).Seconds()
}

func judgeCDN(f facts) (found []Finding) {
	const raiseCap = "Raise cdn_mbps, or add relays."
	if f.CDN.Address == "" {
		return nil
	}
	if f.CDN.Problem != "" {
		found = append(found, finding(CDNDown, Warn, "CDN down", "The CDN at %s is not serving the stream: %s.", f.CDN.Address, f.CDN.Problem).
			so("Check that it fetches from the address in the origin's pull.url. Meanwhile viewers have only the mesh and any relays."))
	}
	if shut := f.CDN.Allowance.Shut; shut > 0 {
		found = append(found, finding(CDNCapped, Warn, "CDN at its cap", "The base alone would pass cdn_mbps, so %.0f%% of viewers may not use the CDN.", 100*shut).
			so(raiseCap))
	} else if shut := f.CDN.Allowance.CrowdedShut; shut > 0 {
		found = append(found, finding(CDNCapped, Warn, "CDN at its cap", "The base alone would pass cdn_mbps, so %.0f%% of viewers at the busiest addresses may not use the CDN.", 100*shut).
			so(raiseCap))
	} else if shut := f.CDN.Allowance.NoReplays; shut > 0 {
		found = append(found, finding(CDNCapped, Warn, "CDN at its cap", "Replays would pass cdn_mbps, so %.0f%% of viewers may not rewind through the CDN.", 100*shut).so(raiseCap))
	}
	return found
}
