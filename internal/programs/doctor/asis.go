package doctor

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/tracks"
)

// listPatience is for each server that is asked for the list of tracks. One that is silent has a check of its own.
const listPatience = 3 * time.Second

// ForAny is [ForLink], but for a stream that is carried as it is too. It asks the link's servers which this is.
func ForAny(ctx context.Context, link streamlink.Link, tickets ticket.Source) []Check {
	for _, address := range slices.Backward(tracks.Addresses(link)) { // the origin's word is fresher than a CDN's
		if list, err := fetchList(ctx, link, address); err == nil && list.InUse {
			return forTracks(link, list, tickets)
		} else if err == nil {
			break
		}
	}
	return ForLink(link, tickets)
}

func fetchList(ctx context.Context, link streamlink.Link, address string) (tracks.List, error) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	text, err := expect(ctx, http.DefaultClient, address)
	if err != nil {
		return tracks.List{}, err
	}
	return tracks.Open(link.Stream, text)
}

// forTracks joins every rendition's swarm, and the lowest's through every tracker. Relays and the page have no part in such a stream.
func forTracks(link streamlink.Link, list tracks.List, tickets ticket.Source) []Check {
	checks := append(iceChecks(link.ICE), known("stream", judgeList(list)))
	for i, t := range list.Tracks {
		for j := range t.Link.Trackers {
			if i > 0 && j > 0 || strings.HasPrefix(list.Note, tracks.Withheld) {
				break
			}
			checks = append(checks, Check{"tracker", func(ctx context.Context) Finding {
				f := checkTracker(ctx, t.Link, j, tickets)
				f.Text = t.Name + ": " + f.Text
				return f
			}})
		}
	}
	checks = append(checks, Check{"stream", func(ctx context.Context) Finding { return checkListAtCDN(ctx, link) }})
	link.Relays, link.Page = nil, ""
	return append(checks, machineChecks(link)...)
}

func judgeList(list tracks.List) Finding {
	var names []string
	for _, t := range list.Tracks {
		names = append(names, t.Name)
	}
	const see = `See the encoder's log, and "What is not shared" in docs/operators/as-is.md.`
	switch {
	case len(names) == 0 || strings.HasPrefix(list.Note, tracks.Withheld):
		return fail("%s", list.Note).so(see)
	case list.Note != "":
		return warn("it is shared as it is, in %s, but %s", strings.Join(names, ", "), list.Note).so(see)
	case list.Rollout == 0:
		return warn("it is ready in %s, but the rollout is 0%%", strings.Join(names, ", ")).so("Raise that with `layermesh rollout`.")
	}
	return ok("it is shared as it is, in %s, with %d%% of viewers", strings.Join(names, ", "), list.Rollout)
}

func checkListAtCDN(ctx context.Context, link streamlink.Link) Finding {
	if link.CDN == "" {
		return warn("every page asks the origin for the list of renditions, so a large audience is slow to hear that the rollout has risen").
			so("Have your CDN pull from the origin's pull.url, and set cdn.")
	} else if _, err := fetchList(ctx, link, tracks.Addresses(link)[0]); err != nil {
		return fail("the CDN %s does not serve the list of renditions: %v", link.CDN, err).so("See that it can reach the origin, and pulls from the URL in pull.url.")
	}
	return ok("the CDN %s serves the list of renditions", link.CDN)
}
