package source

// ffmpeg reads a film from the web through a server on this machine, which has the real address and adds the secrets. That server has
// a password. Other users can read ffmpeg's arguments, so it is told the password on its standard input.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"

	"layermesh/internal/video/playlist"
)

// longestManifest is far more than a film's takes. One that is cut short does not parse.
const longestManifest = 16 << 20

// lendFilm lets ffmpeg seek in the edition of a film that has just been opened.
func (s *Source) lendFilm(ctx context.Context, address *url.URL) (Opening, error) {
	film := download{address: address, edition: s.place.edition}
	own, err := s.lend(ctx, func(*url.URL) download { return film })
	return s.lent("concatf:pipe:0", []byte(own+"feed")), err
}

// firstBase finds a manifest's own BaseURL, or else where that would be. It finds comments too, so that they can be passed over.
var firstBase = regexp.MustCompile(`(?s)<!--.*?-->|<Period\b|(<BaseURL\b(?:[^>]*[^/>])?>)\s*(https?:)?`)

// lendDASH lets it fetch what is beside a manifest.
func (s *Source) lendDASH(ctx context.Context, address *url.URL, text io.Reader) (Opening, error) {
	manifest, readErr := io.ReadAll(io.LimitReader(text, longestManifest))
	own, err := s.lend(ctx, func(asked *url.URL) download {
		return download{manifest: address, address: address.ResolveReference(&url.URL{Path: "." + path.Clean(asked.Path), RawQuery: asked.RawQuery})}
	})
	for _, at := range firstBase.FindAllSubmatchIndex(manifest, -1) {
		if bytes.HasPrefix(manifest[at[0]:], []byte("<!--")) {
			continue
		} else if at[2] < 0 {
			manifest = slices.Insert(manifest, at[0], []byte("<BaseURL>"+own+"</BaseURL>")...)
		} else if at[4] < 0 {
			manifest = slices.Replace(manifest, at[3], at[1], []byte(own)...)
		}
		break
	}
	return s.lent("pipe:0", manifest), cmp.Or(readErr, err)
}

func (s *Source) lent(name string, input []byte) Opening {
	args := slices.Concat([]string{"-protocol_whitelist", "concatf,pipe,http,https,tcp,tls"}, slices.Concat(s.options...), []string{"-i", name})
	return Opening{Pace: Film, Finite: true, Args: args, Input: input}
}

// lend starts the server, and returns its address. It keeps a film's decoders waiting through any outage, since they would leave out what they could not get.
func (s *Source) lend(ctx context.Context, find func(asked *url.URL) download) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	password := rand.Text()
	go closing(ctx, &http.Server{ReadHeaderTimeout: silenceLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, given, _ := r.BasicAuth(); subtle.ConstantTimeCompare([]byte(given), []byte(password)) != 1 {
			w.Header().Set("WWW-Authenticate", `Basic realm="feed"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		d := find(r.URL)
		d.ctx, d.source, d.isFilm = r.Context(), s, true
		answer, err := d.open(r.Header.Get("Range"))
		if status, _ := errors.AsType[playlist.StatusError](err); err != nil {
			w.WriteHeader(cmp.Or(int(status), http.StatusBadGateway))
			return
		}
		w.Header()["Content-Range"], w.Header()["Content-Length"] = answer.Header["Content-Range"], answer.Header["Content-Length"]
		w.WriteHeader(answer.StatusCode)
		io.Copy(w, &d)
	})}).Serve(l)
	return fmt.Sprintf("http://feed:%s@%s/", password, l.Addr()), nil
}
