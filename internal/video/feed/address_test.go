package feed

import (
	"strings"
	"testing"
)

const passphrase = "A-LONG-SECRET"

func TestAListenerBeyondThisMachineNeedsASecretOrTheOperatorsWord(t *testing.T) {
	for line, safe := range map[string]bool{
		"listen srt://0.0.0.0:9000":                                                 false,
		"listen srt://:9000":                                                        false,
		"listen srt://[::]:9000?passphrase=":                                        false,
		"listen srt://0.0.0.0:9000?passphrase=&passphrase=A-LONG-SECRET":            false,
		"listen srt://0.0.0.0:9000&passphrase=A-LONG-SECRET":                        false,
		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET&enforced_encryption=0":  false,
		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET -enforced_encryption 0": false,
		"listen srt://127.0.0.1.example.org:9000":                                   false,
		"listen rtmp://0.0.0.0:1935/live/A-LONG-SECRET":                             false,
		"srt://0.0.0.0:9000?mode=listener":                                          false,
		"srt://0.0.0.0:9000 -mode listener":                                         false,
		"async:srt://0.0.0.0:9000?mode=listener":                                    false,
		"rtmp://0.0.0.0/live -listen 1":                                             false,
		"rtmp://0.0.0.0/live -timeout 5":                                            false,
		"rtsp://0.0.0.0:8554/live -rtsp_flags listen":                               false,
		"tcp://0.0.0.0:9000?listen":                                                 false,
		"udp://239.0.0.1:9000":                                                      false,
		"udp:0.0.0.0:9000":                                                          false,
		"udp://127.0.0.1:9000?localaddr=0.0.0.0":                                    false,
		"rtp://127.0.0.1:9000":                                                      false,
		"camera.SDP":                                                                false,
		"camera.txt -protocol_whitelist file,udp,rtp":                               false,
		"http://127.0.0.1/camera.sdp?id=1":                                          false,
		"tls:0.0.0.0:9000?listen=1":                                                 false,
		"sctp:0.0.0.0:9000?listen=1":                                                false,
		"sap:":                                                                      false,
		"async:udp:0.0.0.0:9000":                                                    false,
		"cache:async:srt:0.0.0.0:9000?mode=listener":                                false,
		"concat:slate.ts|udp://0.0.0.0:9000":                                        false,
		"concat:udp://127.0.0.1:9000|tcp://0.0.0.0:9001?listen":                     false,
		"camera.sdp": false,

		"test -i udp://0.0.0.0:9000":                          false,
		"srt://127.0.0.1:9000 -i tcp://0.0.0.0:9001?listen":   false,
		`movie='udp\://0.0.0.0\:9000' -f lavfi`:               false,
		`movie='tcp\://0.0.0.0\:9000?listen' -f lavfi`:        false,
		`match.mp4 -filter_complex movie='udp\://[\:\:]\:90'`: false,
		"movie=listen.mp4 -f lavfi":                           true,

		`movie@in='udp\://0.0.0.0\:9000' -f lavfi`:                          false,
		`movie=udp'\:'//0.0.0.0'\:'9000 -f lavfi`:                           false,
		`movie='tcp\://0.0.0.0\:9000':format_opts='listen=1' -f lavfi`:      false,
		`movie='srt\://0.0.0.0\:9000':format_opts='mode=listener' -f lavfi`: false,

		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET":  true,
		"listen srt://0.0.0.0:9000 -passphrase A-LONG-SECRET": true,
		"listen srt://127.0.0.1:9000":                         true,
		"listen srt://[::1]:9000":                             true,
		"listen rtmp://localhost/live":                        true,
		"udp://127.0.0.1:9000":                                true,
		"srt://studio.example.org:9000":                       true,
		"rtmp://studio.example.org/live":                      true,
		"https://studio.example.org/live?listen=1":            true,
		"rtsp://camera.example.org/live.sdp":                  true,
		"concat:first.ts|second.ts":                           true,
		"match.mp4":                                           true,
	} {
		rest, listen := strings.CutPrefix(line, "listen ")
		c := Config{Input: strings.Fields(rest)[0], Options: strings.Fields(rest)[1:], Listen: listen}
		if err := c.Check(); (err == nil) != safe || err != nil && strings.Contains(err.Error(), passphrase) {
			t.Errorf("%s: got %v", line, err)
		}
		if c.AnySender = true; c.Check() != nil {
			t.Errorf("%s: in spite of the operator's word, %v", line, c.Check())
		}
	}
}

func TestUDPToThisMachineIsKeptToIt(t *testing.T) {
	if c, _ := (Config{Input: "udp://127.0.0.1:9000"}).resolve(); !strings.HasSuffix(c.Input, "?localaddr=127.0.0.1") {
		t.Errorf("ffmpeg is given %s, and so listens on every address", c.Input)
	}
}

// The name is logged each time that the feed is opened, which is every second while it is down.
func TestAPasswordWithPunctuationIsNotLogged(t *testing.T) {
	for _, input := range []string{
		"rtsp://admin:SECRET^1@camera.example.org/main", // ffmpeg takes this as it stands
		"rtsp://admin:SECRET%@camera.example.org/main",
		"rtsp://SECRET:1/2@camera.example.org/main",
		"srt://0.0.0.0:9000&passphrase=A-LONG-SECRET",
		"srt://0.0.0.0:9000?passphrase=A-LONG@SECRET",
	} {
		c := Config{Input: input}
		if said := c.name() + c.discreet("Connection to "+input+"?timeout=0 failed"); strings.Contains(said, "SECRET") {
			t.Errorf("the log says %s", said)
		}
	}
}
