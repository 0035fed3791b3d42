package main

import (
	"strings"
	"testing"
)

func TestWatchAndTrackerNameWhatIsWrong(t *testing.T) {
	const link = "http://127.0.0.1:1/#key=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8&name=x"
	for args, want := range map[string]string{
		"watch nonsense":                                                        "bad stream link",
		"watch " + link + " --upload-mbps 0":                                    "--upload-mbps",
		"watch " + link + " --download-mbps NaN":                                "--download-mbps",
		"watch " + link + " --upload-mbps 1 --no-upload":                        "--no-upload",
		"watch " + link + " --ice turn:host":                                    "turn:USER:PASSWORD@HOST",
		"watch " + link + " --quiet --udp nowhere":                              "UDP address",
		"watch " + link + "&issuer=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8": "--ticket-url",
		"tracker " + link + " --listen nowhere":                                 "--listen",
		"tracker " + link + " --listen 127.0.0.1:0 --tls-cert a --tls-key b":    "PEM",
	} {
		var stdout, stderr strings.Builder
		status := run(t.Context(), strings.Fields(args), &stdout, &stderr)
		if got := stderr.String(); status == 0 || strings.Count(got, "\n") != 1 || !strings.Contains(got, want) {
			t.Errorf("%s: exit %d and %q; want one line that mentions %s", args, status, got, want)
		}
	}
}
