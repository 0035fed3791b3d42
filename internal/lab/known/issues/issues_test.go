package issues

import (
	"strings"
	"testing"
	"testing/fstest"
)

// checkout makes a tree of files. Their texts spell two words apart, so that this file records no bug of its own.
func checkout(files map[string]string) fstest.MapFS {
	tree := fstest.MapFS{}
	for name, text := range files {
		tree[name] = &fstest.MapFile{Data: []byte(strings.NewReplacer("RECORD", "Known issue", "KNOWN", "known").Replace(text))}
	}
	return tree
}

func TestThePageHasEachRecordWithItsTests(t *testing.T) {
	issues, err := Gather(checkout(map[string]string{
		"a/a_test.go": "// RECORD K1 (relays): A relay\n// falls over.\n//\n// Not this.\nfunc TestFall(t *testing.T) {\n\tKNOWN.Bug(t, \"K1\", `x`)\n}\n" +
			"func TestSound(t *testing.T) {\n}\n" +
			"func TestOften(t *testing.T) {\n\t(KNOWN.Rate{Bug: \"K1\"}).Holds(t)\n}\n",
		"a/page.js":                      "\t// RECORD blank (relays): No picture. See journal/why.md#dark.\nlet x\n",
		"scenarios/causes/rush/one.toml": "# RECORD K2 (base): Some wait.\nviewers = 1\n",
		"scenarios/causes/rush/two.toml": "# A rush.\n# Shows KNOWN issue K2.\nviewers = 2\n",
		"a/node_modules/b.js":            "// RECORD K3 (base): Not ours.\n",
		"journal/bugs/K1.md":             "",
	}))
	if err != nil {
		t.Fatal(err)
	}
	want := preface + "\n## The base\n\n" + topics[0].preface + "\n\n" +
		"- [K2](../scenarios/causes/rush/one.toml): Some wait.\n  Tests: `rush/one`, `rush/two`.\n" +
		"\n## Relays and the census\n\n" +
		"- [blank](../a/page.js): No picture. See [the journal](../journal/why.md#dark).\n" +
		"- [K1](../a/a_test.go): A relay falls over. ([Background](../journal/bugs/K1.md))\n  Tests: `TestFall`, `TestOften`.\n"
	if got := Page(issues); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestFaultyRecordsAreRefused(t *testing.T) {
	for want, files := range map[string]map[string]string{
		"K1 is recorded in both a.go and b.go":     {"a.go": "// RECORD K1 (base): One.\n", "b.go": "// RECORD K1 (base): Two.\n"},
		"TestA shows K1, which no comment records": {"a_test.go": "func TestA(t *testing.T) {\n\tKNOWN.Bug(t, \"K1\", `x`)\n}\n"},
		"x/y shows K1, which no comment records":   {"scenarios/causes/x/y.toml": "# Shows KNOWN issue K1.\n"},
		"a.go: begin the record":                   {"a.go": "// RECORD K1: No topic.\n"},
		"b.go: begin the record":                   {"b.go": "// RECORD K1 (weather): An unknown topic.\n"},
	} {
		if _, err := Gather(checkout(files)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
