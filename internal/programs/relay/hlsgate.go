package relay

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/video/hls"
)

// A session is when it ends, then the start of its token's SHA-256, by which a
// site can tell whose has leaked, then a MAC of those.
const (
	sessionBody = 8 + 8
	sessionLen  = sessionBody + 16
)

// A player reads a playlist or two for each segment, and several as it starts. A token allows for a household's, with short segments.
const (
	readEvery   = time.Second / 32
	readsAtOnce = 64
)

var (
	errShared     = errors.New("too many are playing from this address; take one of your own from the broadcaster's site")
	errNoSecret   = fmt.Errorf("the origin has not given this relay the secret for HLS; if the relay is listed, %w", hls.ErrUnsure)
	errNoTime     = fmt.Errorf("this relay has yet to join the broadcast; %w", hls.ErrUnsure)
	errBadSession = errors.New("this address was not given out here; start again from the broadcaster's site")
	errEnded      = errors.New("the time that the ticket allowed is over")
)

// hlsGate decides which HLS players may read playlists, at a broadcast that needs tickets.
//
// A television cannot renew a token. So one that is valid when the master playlist is read is
// exchanged for a session, which goes in the variants' addresses. It is signed and not stored,
// so it holds after a restart, and at every relay that has the same secret.
type hlsGate struct {
	rule       ticket.Rule
	secret     []byte                 // the operator's, if any
	lent       atomic.Pointer[[]byte] // the origin's
	originTime func() (now mesh.Time, known bool)
	ownTime    func() mesh.Time // which, unlike the origin's, never steps back

	mu    sync.Mutex
	reads fair.Tally // by token
}

// namesOf returns the addresses of a broadcast's objects. With tickets and no secret, nobody is to know them.
func namesOf(link streamlink.Link, secret []byte) objects.Names {
	names := objects.Names{Tag: link.Stream.Tag()}
	if link.Issuer != nil {
		if names.Secret = secret; len(secret) == 0 {
			names.Secret = []byte(rand.Text())
		}
	}
	return names
}

// key returns the secret to go by, or nil. The origin's changes whenever a relay is retired, which ends every session.
func (g *hlsGate) key() []byte {
	if lent := g.lent.Load(); len(g.secret) == 0 && lent != nil {
		return *lent
	}
	return g.secret
}

// lend takes the secret of the origin's objects, and returns the one to go by. Viewers' passes must open no HLS, so the two differ.
func (g *hlsGate) lend(secret []byte) []byte {
	g.lent.Store(new(append([]byte("hls\x00"), secret...)))
	return g.key()
}

// admit implements [hls.Guards.Admit].
func (g *hlsGate) admit(query url.Values) (onward string, err error) {
	now, known := g.originTime()
	switch {
	case len(g.key()) == 0:
		return "", errNoSecret
	case !known:
		return "", errNoTime
	}
	session := query.Get("session")
	if session == "" {
		if session, err = g.begin(now, query.Get("token")); err != nil {
			return "", fmt.Errorf("%w; take a new address from the broadcaster's site", err)
		}
	}
	return "session=" + session, g.check(now, session)
}

func (g *hlsGate) begin(now mesh.Time, token string) (session string, err error) {
	admits, until, err := g.rule.CheckBearer(token)
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(token[:strings.LastIndex(token, ".")])) // a signature can be spelt in several ways
	body := append(binary.BigEndian.AppendUint64(nil, uint64(until)), digest[:]...)[:sessionBody]
	return base64.RawURLEncoding.EncodeToString(append(body, g.mac(body)...)), admits.At(now)
}

func (g *hlsGate) check(now mesh.Time, session string) error {
	b, err := base64.RawURLEncoding.DecodeString(session)
	switch {
	case err != nil || len(session) != base64.RawURLEncoding.EncodedLen(sessionLen) || len(b) != sessionLen,
		!hmac.Equal(b[sessionBody:], g.mac(b[:sessionBody])):
		return errBadSession
	case now >= mesh.Time(binary.BigEndian.Uint64(b)):
		return errEnded
	}
	return g.count(g.ownTime(), mesh.Source(binary.BigEndian.Uint64(b[8:])))
}

// count charges a token for a playlist. Behind a CDN players cannot be told apart, but each must keep reading those.
func (g *hlsGate) count(now mesh.Time, token mesh.Source) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reads.Debt(now, token) >= readsAtOnce*readEvery {
		return errShared
	}
	g.reads.Add(now, token, readEvery, 2*readsAtOnce*readEvery)
	return nil
}

func (g *hlsGate) mac(body []byte) []byte {
	mac := hmac.New(sha256.New, g.key())
	fmt.Fprintf(mac, "layermesh hls session\x00%s\x00%s", g.rule.Audience, body)
	return mac.Sum(nil)[:sessionLen-sessionBody]
}
