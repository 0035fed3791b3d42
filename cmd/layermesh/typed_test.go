package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/feed/source"
)

// editors says how each saves a text.
var editors = map[string]func(string) []byte{
	"CRLF":              func(s string) []byte { return []byte(strings.ReplaceAll(s, "\n", "\r\n")) },
	"UTF-8 with a mark": func(s string) []byte { return []byte("\ufeff" + strings.ReplaceAll(s, "\n", "\r\n")) },
	"no last newline":   func(s string) []byte { return []byte(strings.TrimSuffix(s, "\n")) },
	"UTF-16": func(s string) []byte {
		data, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+strings.ReplaceAll(s, "\n", "\r\n"))))
		return data
	},
}

func TestTypedFilesWorkAsEveryEditorSavesThem(t *testing.T) {
	for editor, save := range editors {
		t.Run(editor, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			typed := func(name, text string) string {
				keepFile(t, filepath.Join(dir, name), save(text))
				return filepath.Join(dir, name)
			}
			if cfg, err := settings.Load(typed("o.toml", "# für the final\nname = \"final\"\n"), nil); cfg.Name != "final" {
				t.Errorf("the settings give the name %q, %v", cfg.Name, err)
			}
			if token, err := ingest.ReadToken(typed("ingest.token", "sixteen-letters-or-more\n")); token != "sixteen-letters-or-more" {
				t.Errorf("the token is %q, %v", token, err)
			}
			encoder := encodeCmd{Input: "srt://127.0.0.1:9000", Listen: true, PassphraseFile: typed("secret", "a-long-secret-1\n")}
			if source, err := encoder.source(encode.Config{}); source.Passphrase != "a-long-secret-1" {
				t.Errorf("the passphrase is %q, %v", source.Passphrase, err)
			}
			key, _ := folder.CreateKey(filepath.Join(dir, "made.key"))
			pem, _ := os.ReadFile(filepath.Join(dir, "made.key"))
			if again, err := folder.ReadKey(typed("pasted.key", string(pem))); err != nil || !again.Equal(key) {
				t.Errorf("the key is not the same: %v", err)
			}
			typed("link", deadLink+"\n")
			want, _ := streamlink.Parse(deadLink)
			if link, err := folder.ReadLink(dir); err != nil || link.String() != want.String() {
				t.Errorf("the link is not the same: %v", err)
			}
			if status, said := runFor(t, time.Minute, "sim", typed("small.toml", notedScenario), "--quiet"); status != 0 {
				t.Errorf("the scenario: %s", said)
			}
			hosts := typed("hosts", "a.example\na.example\n")
			if _, said := runFor(t, time.Minute, "swarm", "base-only", "--out", dir, "--rank", "0", "--hosts", "@"+hosts); !strings.Contains(said, "is listed twice") {
				t.Errorf("two hosts are the same, but: %s", said)
			}
		})
	}
}

func TestASecretFromAFileWithWindowsLineEndsIsTheSame(t *testing.T) {
	t.Setenv(source.PassphraseVariable, "a-long-secret-1\r")
	runFor(t, time.Minute, "origin", "--sample-config")
	if secret := os.Getenv(source.PassphraseVariable); secret != "a-long-secret-1" {
		t.Errorf("it is %q", secret)
	}
}
