package textfile_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"layermesh/internal/network/textfile"
)

func saved(t *testing.T, data string) string {
	path := filepath.Join(t.TempDir(), "typed")
	if err := os.WriteFile(path, []byte(data), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryEditorsFileReadsTheSame(t *testing.T) {
	for editor, data := range map[string]string{
		"Unix":               "é\nb\n",
		"Windows":            "é\r\nb\r\n",
		"classic Mac":        "é\rb\r",
		"UTF-8 with a mark":  "\xef\xbb\xbfé\r\nb\r\n",
		"PowerShell's >":     "\xff\xfe\xe9\x00\r\x00\n\x00b\x00\r\x00\n\x00",
		"UTF-16, big-endian": "\xfe\xff\x00\xe9\x00\n\x00b\x00\n",
	} {
		path := saved(t, data)
		if text, err := textfile.Read(path); string(text) != "é\nb\n" || err != nil {
			t.Errorf("%s: read %q, %v", editor, text, err)
		}
		if value, err := textfile.Value(path); value != "é\nb" || err != nil {
			t.Errorf("%s: the value is %q, %v", editor, value, err)
		}
	}
}

func TestOtherEncodingsAreRefusedByLine(t *testing.T) {
	for data, want := range map[string]string{"a\r\ncaf\xe9\r\n": "line 2 is not UTF-8", "a\x00\n\x00": "line 1 is not UTF-8"} {
		path := saved(t, data)
		if _, err := textfile.Read(path); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), path) {
			t.Errorf("%q: %v, want the path and %q", data, err, want)
		}
	}
	if _, err := textfile.Value(filepath.Join(t.TempDir(), "absent")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file that is not there: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{"", "a", "a\r\n", "\xef\xbb", "\xef\xbb\xbfa", "\xff\xfea", "\xfe\xff\xd8\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		text := textfile.Decode(data)
		if bytes.ContainsRune(text, '\r') {
			t.Errorf("%q has a carriage return", text)
		}
		if plain := utf8.Valid(data) && !bytes.ContainsAny(data, "\r\ufeff"); plain && !bytes.Equal(text, data) {
			t.Errorf("%q became %q", data, text)
		}
	})
}
