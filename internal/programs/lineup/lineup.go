// Package lineup is how several channels share a server's ports. Each but the main one is under [Folder] and its name, so
// all else can take a channel for a whole server with a longer address. See journal/channels.md.
//
//	lineup.go      names and addresses
//	invitation.go  what an origin signs to tell trackers and relays of its channels
//	inviter.go     when it sends that
//	carrier.go     how those take them up
package lineup

import (
	"fmt"
	"net/http"
	"path"
	"regexp"
	"strings"

	"layermesh/internal/network/streamlink"
)

const (
	// Main is the channel that is at a server's bare address, and in the data folder itself.
	Main = "main"
	// Folder holds the others, on every port and in the data folder.
	Folder = "channels"
	// Most is how many a server carries.
	Most = 32
	// TrackPrefix begins the name of a track's swarm, which servers carry as they do a channel. The operator's names cannot have its mark.
	TrackPrefix = "track_"
)

// A name is also part of an address and a folder's name, and goes where TLS has a host's.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

var trackPattern = regexp.MustCompile(`^` + TrackPrefix + `[a-z2-7]{12}$`)

// IsTrack reports whether a name is that of a track's swarm.
func IsTrack(name string) bool { return trackPattern.MatchString(name) }

func isName(name string) bool { return namePattern.MatchString(name) || IsTrack(name) }

// CheckName refuses what a channel cannot be called.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.80q is not a channel's name; use up to 32 small letters, digits and dashes", name)
	}
	return nil
}

// Path returns where a channel is, under a server's address. The main one is there too.
func Path(name string) string { return "/" + Folder + "/" + name }

// Address returns a channel's at a server, given the server's own or any channel's there.
func Address(server, name string) string {
	server, query, _ := strings.Cut(server, "?")
	if bare, other := split(server); other != Main {
		server = bare
	}
	if name != Main {
		server = strings.TrimRight(server, "/") + Path(name) + "/" // the page's own addresses are relative
	}
	return strings.TrimSuffix(server+"?"+query, "?")
}

// split returns the server and the channel that an address is of.
func split(address string) (server, name string) {
	server, name = path.Split(strings.TrimRight(address, "/"))
	server, found := strings.CutSuffix(server, Path(""))
	if !found || !isName(name) || !strings.Contains(server, "://") {
		return address, Main
	}
	return server, name
}

// NameOf returns that of a link's channel.
func NameOf(link streamlink.Link) string {
	address, _, _ := strings.Cut(link.Trackers[0], "?")
	_, name := split(address)
	return name
}

// Route returns the channel that a request names, or "", and the request as that channel is to see it.
func Route(r *http.Request) (name string, inner *http.Request) {
	rest, named := strings.CutPrefix(r.URL.Path, Path(""))
	name, rest, _ = strings.Cut(rest, "/")
	if !named || !isName(name) {
		return "", r
	}
	inner = r.WithContext(r.Context())
	inner.URL = new(*r.URL)
	inner.URL.Path, inner.URL.RawPath = "/"+rest, ""
	return name, inner
}

// AddSlash answers a request for a channel's address that lacks the last slash, and reports whether this was one.
func AddSlash(w http.ResponseWriter, r *http.Request, name string) bool {
	lacks := r.URL.Path == Path(name)
	if lacks {
		w.Header().Set("Location", name+"/") // which is right behind a proxy too
		w.WriteHeader(http.StatusFound)
	}
	return lacks
}

// Asks reports whether a request is for a stream's objects or HLS. Those are found by its tag, so one CDN serves every channel.
func Asks(r *http.Request, link streamlink.Link) bool {
	return strings.Contains(r.URL.Path, "/"+link.TagText()+"/")
}

var tagged = regexp.MustCompile(`/(objects|hls)/[0-9a-f]{16}/`)

// AsksForAny reports whether a request is for some stream's. A server that has yet to learn all its tags must not say that there is none.
func AsksForAny(r *http.Request) bool { return tagged.MatchString(r.URL.Path) }
