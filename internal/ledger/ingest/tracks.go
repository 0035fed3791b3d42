package ingest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

const (
	// TracksPath is where an encoder says which renditions it is following, and is told where to send each one's files.
	TracksPath = Path + tracksName
	tracksName = "tracks"

	fileHeader = "Layermesh-File"

	// WithheldFor is how long a stream that has differed between viewers must be the same before it is shared. Adverts come in breaks.
	WithheldFor = 10 * time.Minute
	// LongestText bounds, in bytes, each thing that an [Offer] says.
	LongestText = 500
)

// Offer is a stream that is to be carried as it is. The origin answers with the same, as it has taken it.
type Offer struct {
	Tracks []Track `json:"tracks"`
	// Differs, if not empty, says how the stream has been found to differ between viewers. Nothing is then shared for a while.
	Differs string `json:"differs,omitempty"`
	// DiffersMs is for how much longer. An offer that leaves it out means all of [WithheldFor].
	DiffersMs int64 `json:"differs_ms,omitempty"`
	// Public is given by an origin whose link anyone may ask for. Sent back, it shows that to one which has lost its disk.
	Public string `json:"public,omitempty"`
	// InBreak says that no files are coming because of an advert break.
	InBreak bool `json:"in_break,omitempty"`
	// Note says what else is not shared.
	Note string `json:"note,omitempty"`
	// Unsigned is sent again until an offer has been taken.
	Unsigned Unsigned `json:"unsigned,omitzero"`
}

// Unsigned is what a CDN has sent an encoder, beyond two copies of each file that it handed over. Each ID is counted once.
type Unsigned struct {
	ID    string           `json:"id"`
	Bytes map[string]int64 `json:"bytes"` // by the track's name
}

// Track is one rendition of an [Offer].
type Track struct {
	Name      string `json:"name"` // the same at any encoder
	Begins    string `json:"begins"`
	Ends      string `json:"ends"`
	SegmentMs int64  `json:"segment_ms"`
	Kbps      int    `json:"kbps"`
	// Newest is the path of its latest file, or its end. While that fits the Begins and Ends that the origin has, it takes only longer ones.
	Newest string `json:"newest,omitempty"`

	// These are the origin's answer.
	Channel string `json:"channel,omitempty"` // whose ingest takes the files
	DelayMs int64  `json:"delay_ms,omitempty"`
}

// Check says why it cannot be carried, or returns nil.
func (t Track) Check() error {
	f := stream.Format{Segment: time.Duration(min(t.SegmentMs, 1<<31)) * time.Millisecond, Ladder: []int{t.Kbps}}
	f.Delay = f.Segment
	if t.Name == "" || len(t.Name+t.Begins+t.Ends) > LongestText {
		return fmt.Errorf("give it a name, and keep that and its files' names to %d bytes", LongestText)
	}
	return f.Validate()
}

// Offer makes one, or renews it, and returns the origin's answer.
func (c *Client) Offer(ctx context.Context, o Offer) (taken Offer, err error) {
	body, _ := json.Marshal(o) // it has nothing that can fail
	err = c.do(ctx, request{http.MethodPost, tracksName, func() http.Header { return http.Header{} }, body}, &taken)
	return taken, err
}

// Offers is the origin's end of [TracksPath]. It checks no token.
func Offers(take func(Offer) (Offer, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var o Offer
		err := json.NewDecoder(io.LimitReader(r.Body, longestReply)).Decode(&o)
		if err != nil {
			err = fmt.Errorf("%w: %.200v; send the tracks in JSON", ledger.ErrInvalid, err)
		} else {
			o, err = take(o)
		}
		if err != nil {
			http.Error(w, err.Error(), status(err))
			return
		}
		reply(w, o)
	})
}

// readFile decodes the name of a request's file, if it has one.
func readFile(r *http.Request, out *ledger.Handover) error {
	name, err := url.PathUnescape(r.Header.Get(fileHeader))
	if err != nil {
		return badHeader(r, fileHeader, "the file's name, escaped as in a path")
	} else if name != "" {
		out.Extras = []byte(name)
	}
	return nil
}
