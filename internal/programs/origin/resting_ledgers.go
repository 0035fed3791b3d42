package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

const (
	// closedPath, under a resting channel's, is followed by a broadcast's name, and gives a [ledger.Closed]. Under that are its videos.
	closedPath = "/ledgers/"
	// catchUpAgainAfter is how long a member waits when the others cannot prove what a ledger has. One may be away, or still be running it.
	catchUpAgainAfter = 5 * time.Second
	// videoWithin is how long a member has to send one segment.
	videoWithin = 30 * time.Second
)

func ledgerPath(cfg settings.Config, broadcast string) string {
	return filepath.Join(cfg.Data, folder.BroadcastsDir, broadcast)
}

// catchUp gives this member the ledger of each resting channel of which its disk is blank or a copy.
// It returns only what this member is to be waited for.
func (r *resting) catchUp(ctx context.Context, at *seat.Seat) (lack error) {
	for _, name := range r.kept() {
		job := [2]string{name, at.Self()}
		if time.Now().Before(r.next[job]) {
			continue
		}
		switch err := r.catchUpWith(ctx, at, name); {
		case err == nil:
			r.next[job] = time.Now().AddDate(1, 0, 0)
		case errors.Is(err, errUncopied):
			lack = err
		case errors.Is(err, ledger.ErrNotEnough):
			r.next[job] = time.Now().Add(catchUpAgainAfter)
		default:
			r.log.Warn("cannot copy the ledger of a channel that is not running; check the disk", "channel", name, "error", err)
			r.next[job] = time.Now().Add(mirrorAgainAfter)
		}
	}
	return lack
}

func (r *resting) catchUpWith(ctx context.Context, at *seat.Seat, name string) error {
	cfg, _ := r.origin.Channel(name)                                   // only its folder matters
	broadcast, _ := folder.Peek(cfg.Data).Broadcast(settings.Config{}) // there is none until it has the channel's secrets
	if !settings.IsName(broadcast) {
		return ledger.ErrNotEnough
	}
	path := ledgerPath(cfg, broadcast)
	own := ledger.PeekClosed(store.Peek(path))
	if own.Original {
		return nil
	}
	addressAt := func(member string) string {
		return "http://" + member + restingPath + "/" + name + closedPath + broadcast
	}
	others := map[string]ledger.Closed{}
	for _, m := range at.Status().Members {
		if !m.InTouch || m.Address == at.Self() {
			continue
		}
		var theirs ledger.Closed
		found, err := askMember(ctx, at, addressAt(m.Address), &theirs)
		if err != nil {
			return fmt.Errorf("%w, such as %q: %w", errUncopied, name, err)
		} else if found {
			others[m.Address] = theirs
		} else if own.Head == nil { // were that member rebuilt too, with the channel off, nothing of it would be left
			return fmt.Errorf("%w, such as %q, which %s still runs, or has not been upgraded to give; turn it off there too, or on here",
				errUncopied, name, m.Address)
		}
	}
	save, err := ledger.CatchUpClosed(at.Self(), own, others, func(member, file string) ([]byte, error) {
		video, err := fetchVideo(ctx, at, addressAt(member)+"/"+file)
		if err != nil {
			return nil, fmt.Errorf("%w, such as %q: %w", errUncopied, name, err)
		}
		return video, nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(store.MakeDir(path), save(store.Peek(path)))
}

func serveClosedVideo(w http.ResponseWriter, request *http.Request, cfg settings.Config) {
	if broadcast := request.PathValue("broadcast"); !settings.IsName(broadcast) {
		http.NotFound(w, request)
	} else if video, err := ledger.ReadVideo(store.Peek(ledgerPath(cfg, broadcast)), request.PathValue("video")); err != nil {
		http.NotFound(w, request) // a failed disk must not make the others unwell
	} else {
		w.Write(video) // a member that misses it asks again
	}
}

func fetchVideo(ctx context.Context, at *seat.Seat, address string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, videoWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	reply, err := at.Client().Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK:
		return io.ReadAll(reply.Body)
	case http.StatusNotFound:
		return nil, os.ErrNotExist
	}
	return nil, errors.New(reply.Status)
}
