package streamlink

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// ICEServer is a STUN or TURN server, in the terms that WebRTC uses.
type ICEServer struct {
	URL                string // such as stun:host:3478 or turn:host?transport=tcp
	Username, Password string // for TURN
}

// ParseICEServer reads stun:HOST[:PORT], or turn:USER:PASSWORD@HOST[:PORT] with
// an optional ?transport=tcp, or the same with turns: for TLS. A colon or an at
// sign inside the user or password is percent-encoded.
func ParseICEServer(s string) (ICEServer, error) {
	scheme, rest, _ := strings.Cut(s, ":")
	u, err := url.Parse("//" + rest)
	if err == nil && usableHost(u) && u.Path == "" {
		server := ICEServer{URL: scheme + ":" + u.Host, Username: u.User.Username()}
		server.Password, _ = u.User.Password()
		switch scheme {
		case "stun":
			if u.User == nil && u.RawQuery == "" {
				return server, nil
			}
		case "turn", "turns":
			if u.RawQuery == "transport=tcp" || u.RawQuery == "transport=udp" {
				server.URL, u.RawQuery = server.URL+"?"+u.RawQuery, ""
			}
			if server.Username != "" && server.Password != "" && u.RawQuery == "" {
				return server, nil
			}
		}
	}
	return ICEServer{}, fmt.Errorf("%q is not a server like stun:HOST:PORT or turn:USER:PASSWORD@HOST:PORT", s)
}

// usableHost is as strict as a browser, which given one bad server makes no
// connections at all.
func usableHost(u *url.URL) bool {
	port, err := strconv.ParseUint(u.Port(), 10, 16)
	return (u.Port() == "" || err == nil && port != 0) &&
		u.Hostname() != "" && !strings.Contains(u.Host, "%") && !strings.HasSuffix(u.Host, ":")
}

// UnmarshalText lets flags and configuration files hold servers.
func (s *ICEServer) UnmarshalText(text []byte) (err error) {
	*s, err = ParseICEServer(string(text))
	return err
}

// String returns the form that [ParseICEServer] reads.
func (s ICEServer) String() string {
	if s.Username == "" {
		return s.URL
	}
	return strings.Replace(s.URL, ":", ":"+url.UserPassword(s.Username, s.Password).String()+"@", 1)
}
