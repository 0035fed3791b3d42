package settings

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAChannelTakesFromTheTopWhatItLeavesOut(t *testing.T) {
	c := mustLoad(load(t, `data = "d"
delay_ms = 5000
layers_kbps = [100, 200]
cdn_mbps = 90
relays = ["https://r.example"]
[[channel]]
name = "a"
layers_kbps = [300]
[[channel]]
name = "b"
broadcast = "b._abcdefgh"
[[channel]]
name = "c"
cdn_mbps = 5
relays = []
[[channel]]
name = "old"
off = true
`))
	all, err := c.Channels()
	var got []string
	for _, own := range all {
		got = append(got, fmt.Sprintln(filepath.ToSlash(own.Data), own.Name, own.DelayMs, own.LayersKbps, own.CDNMbps, own.Relays, own.AdminPath(), own.Part()))
	}
	want := []string{
		"d/channels/a  5000 [300] 45 [https://r.example/channels/a/] /channels/a 2.5e+06\n",
		"d/channels/b b._abcdefgh 5000 [100 200] 45 [https://r.example/channels/b/] /channels/b 2.5e+06\n",
		"d/channels/c  5000 [100 200] 5 [] /channels/c 2.5e+06\n",
	}
	if !slices.Equal(got, want) || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestABadChannelIsNamedInOneLine(t *testing.T) {
	const a = "[[channel]]\nname = 'a'\n"
	for file, want := range map[string]string{
		"[[channel]]\ndelay_ms = 4000":               "has no name",
		"[[channel]]\nname = '../A'":                 "small letters",
		"[channel]\nname = 'a'\nfoo = 1":             "channel",
		a + a:                                        `two channels are named "a"`,
		a + "upload_mbps = 5":                        "move it above",
		a + "dely_ms = 5":                            `channel "a": there is no setting "dely_ms"`,
		a + "delay_ms = '8s'":                        `"8s" is not a valid delay_ms`,
		a + "delay_ms = 5":                           `channel "a": check segment_ms`,
		"low_delay = true\n" + a + "delay_ms = 8000": "add low_delay = false",
		a + "off = true":                             "every channel is off",
		a + "off = 'yes'":                            "neither true nor false",
		a + "upload_share = 0":                       "upload_share",
		a + "broadcast = 'final'":                    "not one of its broadcasts",
		"name = 'a._abcdefgh'\n" + a + "broadcast = 'a._abcdefgh'": `the channel "a" has the broadcast`,
		"name = 'x'\nupload_mbps = 5\n" + a:                        "sure of only 2.5 Mbps",
	} {
		if _, err := load(t, file); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q: got %v", file, err)
		}
	}
}
