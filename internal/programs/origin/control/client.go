package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/host"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// longestAnswer is ample for the longest programme.
const longestAnswer = 1 << 20

// Client gives the operator's commands to a running origin.
type Client struct {
	address, token string
	http           *http.Client
}

// NewClient returns one for the origin that has these settings, with the token in its data folder. The address, if not empty, is that of its admin port.
func NewClient(cfg settings.Config, address string) (*Client, error) {
	path := filepath.Join(cfg.Home(), folder.AdminTokenFile)
	token, err := ingest.ReadToken(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read a token from %s; run this as the origin's user, with its --config or --data", path)
	}
	// An export must keep its connection, since the port takes only so many new ones a second.
	transport := &http.Transport{DialContext: host.Dial, IdleConnTimeout: time.Second}
	if address == "" {
		at, err := net.ResolveTCPAddr("tcp", cfg.Admin)
		if err != nil {
			return nil, fmt.Errorf("check admin: %w", err)
		}
		secure := (cfg.Host != "" || cfg.TLSCert != "") && !at.IP.IsLoopback()
		if at.IP == nil || at.IP.IsUnspecified() {
			at.IP = net.IPv4(127, 0, 0, 1)
		}
		if address = "http://" + at.String(); secure { // the certificate is for the public name
			public, err := url.Parse(cmp.Or(cfg.Resolved().URL, address))
			if err != nil {
				return nil, fmt.Errorf("check url: %w", err)
			}
			address = "https://" + net.JoinHostPort(public.Hostname(), fmt.Sprint(at.Port))
			transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
				return host.Dial(ctx, network, at.String())
			}
		}
	}
	return &Client{strings.TrimRight(address, "/") + cfg.AdminPath(), token, &http.Client{Transport: transport, Timeout: AnswerWithin}}, nil
}

// Group returns the servers as the origin sees them.
func (c *Client) Group(ctx context.Context) (Group, error) {
	return call[Group](ctx, c, http.MethodGet, GroupPath, nil)
}

// Channels returns the names of those that the origin is running, or trying to.
func (c *Client) Channels(ctx context.Context) (names []string, _ error) {
	all, err := call[[]dashboard.Glance](ctx, c, http.MethodGet, dashboard.LineupPath, nil)
	for _, channel := range all {
		names = append(names, channel.Name)
	}
	return names, err
}

// Programme returns the matches.
func (c *Client) Programme(ctx context.Context) (dashboard.Listing, error) {
	return call[dashboard.Listing](ctx, c, http.MethodGet, ProgrammePath, nil)
}

// Order changes the programme, and returns the matches after that. An order that is held up expires before the call gives up.
func (c *Client) Order(ctx context.Context, o Order) (dashboard.Listing, error) {
	began := time.Now()
	if before, err := c.Programme(ctx); err == nil {
		o.Expires = before.Now.Add(changeWithin - time.Since(began))
	} else if time.Since(began) > changeWithin { // one that refuses sooner may only be electing a leader, and will wait for that
		return before, err
	}
	body, err := json.Marshal(o)
	if err != nil {
		return dashboard.Listing{}, err
	}
	return call[dashboard.Listing](ctx, c, http.MethodPatch, ProgrammePath, body)
}

// Change makes a change, and returns the servers after it.
func (c *Client) Change(ctx context.Context, change Change) (Group, error) {
	body, _ := json.Marshal(change) // it has only strings
	path := GroupPath
	if change.Whole {
		path += "?" + wholeQuery
	}
	g, err := call[Group](ctx, c, http.MethodPatch, path, body)
	if err != nil || len(change.Alone) == 0 {
		return g, err
	}
	for limit := time.Now().Add(changeWithin); ctx.Err() == nil && time.Now().Before(limit); time.Sleep(glanceEvery) {
		if g, err = c.Group(ctx); err == nil && len(g.Members) == 1 {
			return g, nil
		}
	}
	return g, fmt.Errorf("the origin has not come back by itself; see its log")
}

func call[Answer any](ctx context.Context, c *Client, method, path string, body []byte) (g Answer, err error) {
	r, err := http.NewRequestWithContext(ctx, method, c.address+path, bytes.NewReader(body))
	if err != nil {
		return g, fmt.Errorf("%q is not an origin's admin address; use one like %s", c.address, ingest.DefaultURL)
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	r.Close = true // an order is never repeated, so it must not be sent on a connection that a restart has broken
	resp, err := c.http.Do(r)
	if err != nil {
		return g, fmt.Errorf("cannot reach the origin: %w; start it, or give its admin address with --origin", err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, longestAnswer))
	switch line, _, _ := strings.Cut(string(text), "\n"); {
	case err != nil:
		return g, fmt.Errorf("the origin's answer was cut short: %w", err)
	case resp.StatusCode == http.StatusUnauthorized:
		return g, fmt.Errorf("the origin at %s has another %s; give its --config or --data", c.address, folder.AdminTokenFile)
	case resp.StatusCode == http.StatusBadRequest, resp.StatusCode == http.StatusRequestEntityTooLarge, resp.StatusCode == http.StatusServiceUnavailable:
		return g, fmt.Errorf("%.500s", line)
	case resp.StatusCode != http.StatusOK || json.Unmarshal(text, &g) != nil:
		return g, fmt.Errorf("%s is not an origin's admin address; give that with --origin", c.address)
	}
	return g, nil
}

// Address returns the one under which the origin answers it.
func (c *Client) Address() string { return c.address }

// RoundTrip implements [http.RoundTripper], for requests to the origin.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if strings.HasPrefix(r.URL.String(), c.address+"/") { // and not wherever that redirects
		r.Header.Set("Authorization", "Bearer "+c.token)
	}
	return c.http.Transport.RoundTrip(r)
}
