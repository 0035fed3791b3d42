package origin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"layermesh/internal/network/streamlink"
)

// twoChannels loads first.toml and second.toml from a folder, for which DIR stands in their text.
func twoChannels(dir, first, second string) ([]Channel, error) {
	for name, text := range map[string]string{"first.toml": "other_channels = ['second.toml'];" + first, "second.toml": second} {
		os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(";", "\n", "DIR", dir).Replace(text)), 0o600)
	}
	file := filepath.Join(dir, "first.toml")
	return LoadChannels(file, must(LoadConfig(file, nil)), nil)
}

func TestChannelsThatClashAreRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(CreateKey(filepath.Join(dir, keyFile)))
	const ports, apart = "listen = ':8090'; admin = '127.0.0.1:8091';", "data = 'DIR/b'; listen = ':8090'; admin = '127.0.0.1:8091';"
	const paid = "ticket_issuer = '11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo'"
	for _, c := range [][3]string{
		{"upload_mbps = 20", apart, ""},
		{"listen = '192.0.2.1:443'", "data = 'b'; listen = '192.0.2.2:443'; admin = ':8091'", ""},
		{"host = 'a.example'", apart + "host = 'a.example'; url = 'https://a.example:8090'", ""},
		{"", apart + "other_channels = ['second.toml']", ""}, // as in a copy of the first's file
		{"", apart + "other_channels = ['third.toml']", "second.toml has other_channels of its own"},
		{"", apart + "uplaod = 1", `second.toml: there is no setting "uplaod"`},
		{paid, apart, "second.toml does not set ticket_issuer"},
		{paid, apart + paid, ""},
		{paid, apart + "ticket_issuer = ''", ""},
		{"unlisted = true", apart, "second.toml does not set unlisted"},
		{"unlisted = true", apart + "unlisted = false", ""},
		{"", apart + "delay_ms = 1", "second.toml: check segment_ms"},
		{"", apart + "upload_mbps = 30", "an upload_mbps of 60 and 30"},
		{"upload_mbps = 7", apart, "for 2 channels; use at least 8"},
		{"data = 'DIR/b/'", apart, "both keep their data in"},
		{"key = 'DIR/origin.key'", ports + "data = 'DIR'", "the same signing key"},
		{"", "data = 'b'; listen = '127.0.0.1:8080'", `same TCP port, for listen = ":8080" and listen`},
		{"", "data = 'b'; listen = ':8090'", "same TCP port, for admin"},
		{"", apart + "udp = '0.0.0.0:8080'", "same UDP port"},
		{"member = 'a.example:8084'", apart + "member = 'a.example:8084'", "same TCP port, for member_listen"},
		{"relays = ['https://r.example/']", apart + "relays = ['https://r.example']", "both name https://r.example"},
		{"host = 'a.example'", apart + "host = 'a.example'", `set url, such as "https://a.example:8090"`},
	} {
		channels, err := twoChannels(dir, c[0], c[1])
		if want := c[2]; (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v", c, err)
		} else if err == nil && len(channels) != 2 {
			t.Errorf("%q: there are %d channels", c, len(channels))
		}
	}
}

func TestAChannelThatFailsIsNamedAndStartedAgainWhileTheOtherGoesOn(t *testing.T) {
	t.Parallel()
	const ports = "listen = '127.0.0.1:0'; admin = '127.0.0.1:0';"
	dir := t.TempDir()
	channels := must(twoChannels(dir, ports+"data = 'DIR/a'", ports+"data = 'DIR/b'"))
	for _, c := range channels {
		os.WriteFile(c.Data, nil, 0o600) // a file, where its folder should be
	}
	ignore := func(Channel, streamlink.Link) {}
	if err := Run(t.Context(), channels, false, io.Discard, ignore); err == nil || !strings.Contains(err.Error(), ".toml: ") {
		t.Fatalf("with no channel running, got %v", err)
	}

	os.Remove(channels[1].Data)
	if err := Run(t.Context(), channels, true, io.Discard, ignore); err == nil || !strings.Contains(err.Error(), "first.toml: ") {
		t.Fatalf("with a --new that failed, got %v", err)
	}

	log, links, ended := must(os.Create(filepath.Join(dir, "log"))), make(chan streamlink.Link, 2), make(chan error)
	defer log.Close()
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		ended <- Run(ctx, channels, false, log, func(_ Channel, link streamlink.Link) { links <- link })
	}()
	await(t, "the second runs, and the log names the first", func() bool {
		_, line, _ := strings.Cut(string(must(os.ReadFile(log.Name()))), "level=ERROR")
		return strings.Contains(line, "first.toml") && len(links) == 1
	})
	os.Remove(channels[0].Data)
	await(t, "the first runs too", func() bool { return len(links) == 2 })
	for range channels {
		link := <-links
		if _, served := get(http.DefaultClient, link.Trackers[0]+streamlink.LinkPath); !strings.Contains(served, link.Stream.Name) {
			t.Errorf("%s serves %q", link, served)
		}
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
