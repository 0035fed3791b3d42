package source

import (
	"cmp"
	"errors"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
)

// publicHeaders say only what is asking, and for what. Any other may be a credential.
var publicHeaders = []string{"User-Agent", "Referer", "Origin", "Accept", "Accept-Language", "Cache-Control"}

// headed adds the operator's headers to each request. A playlist or a redirection can name any server, so only the feed's own gets them all.
type headed struct {
	http.RoundTripper
	home   *url.URL
	header http.Header
}

func (s *Source) withHeaders(transport http.RoundTripper) headed {
	h := headed{transport, &url.URL{Scheme: s.address.scheme, Host: s.address.host}, http.Header{}}
	for line := range strings.Lines(s.options.take("-headers") + "\nUser-Agent: " + s.options.take("-user_agent") + "\nReferer: " + s.options.take("-referer")) {
		if name, value, _ := strings.Cut(line, ":"); strings.TrimSpace(value) != "" {
			h.header.Add(strings.TrimSpace(name), strings.TrimSpace(value))
		}
	}
	if user := s.address.userinfo(); user != nil && h.header["Authorization"] == nil { // which a playlist's whole addresses do not repeat
		password, _ := user.Password()
		(&http.Request{Header: h.header}).SetBasicAuth(user.Username(), password)
	}
	return h
}

func (h headed) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Del("Referer") // in which a redirection would pass on the last address, with any token
	isHome := server(r.URL) == server(h.home) || server(r.URL) == [3]string{"https", server(h.home)[1], "443"}
	for name, values := range h.header {
		if name == "Cookie" && isHome {
			r.Header.Set(name, strings.Join(slices.Concat(values, r.Header[name]), "; "))
		} else if r.Header[name] == nil && (isHome || slices.Contains(publicHeaders, name)) {
			r.Header[name] = values
		}
	}
	return h.RoundTripper.RoundTrip(r)
}

// server returns an address's scheme, host and port.
func server(u *url.URL) [3]string {
	return [3]string{u.Scheme, strings.ToLower(u.Hostname()), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])}
}

// cookies takes one on each line, with its attributes, as ffmpeg does. One that names no domain is for the feed's own host.
func cookies(lines, host string) (http.CookieJar, error) {
	jar, _ := cookiejar.New(nil)
	for line := range strings.Lines(lines) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		c, err := http.ParseSetCookie(strings.TrimSpace(line))
		if err != nil {
			return nil, errors.New("-cookies cannot be read; write one on each line, as NAME=VALUE; domain=HOST; path=/")
		}
		from := &url.URL{Scheme: "https", Host: cmp.Or(strings.TrimPrefix(c.Domain, "."), host)}
		if c.Domain != "" { // which for ffmpeg has the port too
			c.Domain = from.Hostname()
		}
		jar.SetCookies(from, []*http.Cookie{c})
	}
	return jar, nil
}
