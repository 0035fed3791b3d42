package origin

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/ledger"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/media"
)

// Relays and the CDN may take commentaryShare of the upload for live commentaries, however many of them ask.
const commentaryShare = 0.1

// describe fills in what the manifest is to say of a segment, and moves its commentaries out of the base, which every viewer fetches.
func describe(h *ledger.Handover) error {
	base, sounds, tracks, err := media.SplitSounds(h.Layers[0])
	if err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	h.Extras = extras.Extras{Lines: media.Lines(h.Layers), Sounds: sounds}.Encode()
	h.Layers, h.Annexed = slices.Concat([][]byte{base}, h.Layers[1:], tracks), len(tracks)
	return nil
}

// limitCommentary returns an [objectserver.Config.Allow] that holds commentaries to their share of an upload.
// All relays ask in the same moment, so they may save up for two segments.
func limitCommentary(upload float64, segment time.Duration) func(*http.Request, int, int) bool {
	share := commentaryShare * upload
	limit := rate.NewLimiter(rate.Limit(share), int(2*share*segment.Seconds()))
	return func(r *http.Request, _, bytes int) bool {
		return objects.Kind(path.Ext(r.URL.Path)) != objects.Sound || limit.AllowN(time.Now(), bytes)
	}
}
