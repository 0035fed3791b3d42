package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/summary"
)

const (
	// restingPath is where a member lists its resting channels for the others. Under it are their archives, counts and ledgers.
	restingPath = "/resting"
	// restingWithin is how long it has for the list. A dead member must not hold up its own replacement.
	restingWithin = 2 * time.Second
	// mirrorEvery is how often a member asks for those that it has yet to compare with its own.
	mirrorEvery = time.Second
	// mirrorAgainAfter is how long a disk that has failed is left.
	mirrorAgainAfter = time.Minute
)

// resting is the channels that have data, but are off, or have lost their tables. Their ledgers are closed, so no command reaches
// them. The members speak of them over the link of any channel that is running.
type resting struct {
	origin settings.Config
	runs   []string
	log    *slog.Logger

	counts sync.Map // a *summary.Clerk for each, by its name

	mirroring sync.Mutex
	next      map[[2]string]time.Time // when to compare again, by channel and member
	lack      atomic.Pointer[error]   // see [resting.lacks]
}

var errUncopied = errors.New("it has yet to copy the recordings of the channels that are not running")

func newResting(origin settings.Config, log *slog.Logger) *resting {
	r := &resting{origin: origin, runs: origin.ChannelNames(), log: log, next: map[[2]string]time.Time{}}
	if r.lack.Store(new(error)); len(r.kept()) > 0 && len(origin.Members) > 1 {
		r.lack.Store(&errUncopied)
	}
	return r
}

func (r *resting) isRunning(name string) bool { return slices.Contains(r.runs, name) }

// here returns this member's.
func (r *resting) here() []string {
	return slices.DeleteFunc(folder.Peek(r.origin.Data).Stored(), r.isRunning)
}

// kept returns those of which this member has a table or the secrets. One whose folder has been deleted stays so.
func (r *resting) kept() []string {
	home := folder.Peek(r.origin.Data)
	return slices.DeleteFunc(slices.Concat(home.Channels(), r.origin.Listed(), []string{lineup.Main}), func(name string) bool {
		cfg, _ := r.origin.Channel(name) // a table that is off may be wrong
		isKnown := folder.Peek(cfg.Data).Has(folder.CurrentFile) || slices.Contains(r.origin.Listed(), name)
		return r.isRunning(name) || !isKnown
	})
}

// mount answers the other members.
func (r *resting) mount(at *seat.Seat) {
	at.Handle("GET "+restingPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(r.here()) }))
	at.Handle(restingPath+"/{channel}/", http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		name := request.PathValue("channel")
		if lineup.CheckName(name) != nil || r.isRunning(name) {
			http.NotFound(w, request)
			return
		}
		cfg, _ := r.origin.Channel(name) // only its folder matters
		own := http.NewServeMux()
		own.Handle(archive.Path, archive.Handler(archive.Disk(cfg.ArchiveRoot())))
		own.Handle("POST "+summary.SharePath, r.clerk(cfg).Shares())
		own.HandleFunc("GET "+closedPath+"{broadcast}", func(w http.ResponseWriter, request *http.Request) {
			if broadcast := request.PathValue("broadcast"); settings.IsName(broadcast) {
				json.NewEncoder(w).Encode(ledger.PeekClosed(store.Peek(ledgerPath(cfg, broadcast))))
			} else {
				http.NotFound(w, request)
			}
		})
		http.StripPrefix(restingPath+"/"+name, own).ServeHTTP(w, request)
	}))
}

func (r *resting) clerk(cfg settings.Config) *summary.Clerk {
	clerk, _ := r.counts.LoadOrStore(cfg.ChannelName(), tally.Resting(cfg))
	return clerk.(*summary.Clerk)
}

// anywhere returns those of every member that answers, since one that was rebuilt may never have had them.
func (r *resting) anywhere(ctx context.Context, at *seat.Seat) []string {
	others := at.Others()
	found := make([][]string, len(others))
	var asking sync.WaitGroup
	for i, member := range others {
		asking.Go(func() { found[i], _ = askResting(ctx, at, member) })
	}
	asking.Wait()
	all := append(slices.Concat(found...), r.here()...)
	slices.Sort(all)
	return slices.Compact(all)
}

func askResting(ctx context.Context, at *seat.Seat, member string) (names []string, err error) {
	_, err = askMember(ctx, at, member+restingPath, &names)
	return names, err
}

// askMember reads the JSON at an address, and reports whether the member has any there.
func askMember(ctx context.Context, at *seat.Seat, address string, into any) (found bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, restingWithin)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil) // a member's address has been checked
	reply, err := at.Client().Do(request)
	if err != nil {
		return false, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return false, nil
	}
	return true, json.NewDecoder(reply.Body).Decode(into)
}

// lacks says what this member has yet to copy of the others', or returns nil. It never waits.
func (r *resting) lacks() error { return *r.lack.Load() }

// mirror copies the recordings that this member lacks. Otherwise they would go, disk by disk, as the members were rebuilt or restored.
func (r *resting) mirror(ctx context.Context, at *seat.Seat) {
	st := at.Status()
	if st.Problem != nil || !r.mirroring.TryLock() {
		return
	}
	defer r.mirroring.Unlock()
	var lack error
	for _, m := range st.Members {
		if m.InTouch && m.Address != at.Self() {
			lack = cmp.Or(r.mirrorFrom(ctx, at, "http://"+m.Address), lack)
		}
	}
	if lack == nil { // a folder that has a ledger no longer counts as blank
		lack = r.catchUp(ctx, at)
	}
	r.lack.Store(&lack)
}

// mirrorFrom returns only what this member is to be waited for. A failed disk, at either end, must not make the others unwell.
func (r *resting) mirrorFrom(ctx context.Context, at *seat.Seat, member string) (lack error) {
	wanted := slices.DeleteFunc(r.kept(), func(name string) bool { return time.Now().Before(r.next[[2]string{name, member}]) })
	if len(wanted) == 0 {
		return nil
	}
	theirs, err := askResting(ctx, at, member)
	if err != nil {
		return errUncopied
	}
	for _, name := range wanted {
		if !slices.Contains(theirs, name) { // it may be still running there
			continue
		}
		cfg, _ := r.origin.Channel(name) // only its folder and its limits matter
		from := archive.Remote{Client: at.Client(), Server: member + restingPath + "/" + name}
		lacks, err := library.Mirror(ctx, cfg, from)
		switch err = cmp.Or(err, r.clerk(cfg).Inherit(ctx, from.Client, from.Server)); {
		case lacks:
			lack = fmt.Errorf("%w, such as %q: %w", errUncopied, name, err)
		case err != nil:
			r.log.Warn("cannot copy all of a channel that is not running; check both disks", "channel", name, "from", member, "error", err)
			r.next[[2]string{name, member}] = time.Now().Add(mirrorAgainAfter)
		default:
			r.next[[2]string{name, member}] = time.Now().AddDate(1, 0, 0)
		}
	}
	return lack
}
