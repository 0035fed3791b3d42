package textfile_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/network/textfile"
)

func explain(text string) error {
	var settings struct {
		Host   string
		Upload float64
		Relays []string
	}
	if bad, ok := errors.AsType[*toml.DecodeError](toml.Unmarshal([]byte(text), &settings)); ok {
		return textfile.ExplainTOML([]byte(text), bad)
	}
	return nil
}

func TestAMistypedSettingIsRefusedWithItsCause(t *testing.T) {
	for line, want := range map[string]string{
		"host =\u00a0\"a\"":       "no-break",
		"\u200bhost = \"a\"":      "invisible",
		"host = “a”":              "curly quotes",
		"```toml":                 "Markdown",
		`host = "C:\Users\me"`:    "single ones",
		`upload = "45.5"`:         "without quotes",
		`relays = "https://a"`:    "a list",
		"host = 5":                "wrong kind",
		"host = live.example.org": "between quotes",
		"upload = 45,5":           "a point for decimals",
		"upload = 60 Mbps":        "no unit",
	} {
		err := explain("# “mine”\n" + line + "\n")
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", line, err, want)
		}
	}
}

func FuzzExplainTOML(f *testing.F) {
	f.Add("host = “a”\nupload = [")
	f.Fuzz(func(t *testing.T, text string) {
		if err := explain(text); err != nil && !strings.HasPrefix(err.Error(), "line ") {
			t.Errorf("%q: %v", text, err)
		}
	})
}
