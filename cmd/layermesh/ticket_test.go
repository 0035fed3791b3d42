package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTicketSignsWhatItWouldAccept(t *testing.T) {
	say := func(args string) string {
		var out strings.Builder
		run(t.Context(), strings.Fields(args), &out, &out)
		return strings.TrimSpace(out.String())
	}
	const someKey = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"
	file := filepath.Join(t.TempDir(), "tickets.key")
	_, issuer, _ := strings.Cut(say("keygen --tickets "+file), "--ticket-issuer=")
	open := "ticket --key " + file + " http://a/#name=final&key=" + someKey
	closed := open + "&issuer=" + issuer
	viewers, televisions := say(closed+" --for "+someKey), say(closed+" --hls --plays 3h")
	for args, want := range map[string]string{
		closed + " --for " + someKey + " --check " + viewers:          "Valid until",
		closed + " --for=" + issuer + " --check " + viewers:           "another viewer",
		closed + " --hls --check " + televisions:                      "Valid until",
		closed + " --hls --check " + viewers:                          "not one for HLS",
		closed + " --hls --check " + say(closed+" --hls --plays 1ns"): "expired",
		closed + " --for nobody":                                      "not a public key",
		closed:                                                        "--for",
		open + " --hls":                                               "open to all",
		open + "&issuer=" + someKey + " --hls":                        "not the key of the link's issuer",
		"origin --listen 127.0.0.1:0 --admin 127.0.0.1:0 --data " + t.TempDir() + " --key " + file + " --ticket-issuer=" + issuer: "the key that signs video",
	} {
		if got := say(args); !strings.Contains(got, want) {
			t.Errorf("%s: %q, want %q", args, got, want)
		}
	}
}

func TestCheckingAnEmptyTokenSignsNothing(t *testing.T) {
	key := filepath.Join(t.TempDir(), "tickets.key")
	_, said := runFor(t, time.Minute, "keygen", "--tickets", key)
	_, issuer, _ := strings.Cut(strings.TrimSpace(said), "--ticket-issuer=")
	// As with --check "$(curl ...)", when the site answers nothing.
	if status, said := runFor(t, time.Minute, "ticket", deadLink+"&issuer="+issuer, "--key", key, "--hls", "--check", ""); status == 0 {
		t.Errorf("an empty token passed the check, which printed %.40s...", said)
	}
}
