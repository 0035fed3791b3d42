package folder

import (
	"path/filepath"
	"testing"
)

func FuzzSecrets(f *testing.F) {
	f.Add([]byte("name = 'final'\ningest_token = '0123456789abcdef'\nadmin_token = '0123456789abcdef'\nkey = '''\n" + string(newKey()) + "'''\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := parseSecrets(data); err == nil && (s.Name != "" && filepath.Base(s.Name) != s.Name || decodeKey([]byte(s.Key)) == nil) {
			t.Errorf("%+v was taken", s)
		}
	})
}

func TestAnOperatorsOwnSuffixIsNotTakenForDrawnLetters(t *testing.T) {
	if answersTo("league.20270109", "league") || !answersTo(stem("league")+drawLetters(), "league") {
		t.Error("they are confused")
	}
}
