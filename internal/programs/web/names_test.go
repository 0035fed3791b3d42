package web

import (
	"bytes"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"
)

// release returns a page whose files refer to each other as the real ones do.
func release(core string) site {
	s := site{}
	for name, text := range map[string]string{
		peer: core, loaderPeer: core, LoaderScript: "./loader.bin ./timer-worker.js",
		"built/timer-worker.js": "worker", Script: "./mesh.bin ./timer-worker.js?no-inline", "hint.js": "built/mesh.bin",
		firstVisit: "visit", "page.js": Script, "page.css": "style", index: "hint.js page.js page.css " + Script,
	} {
		s[name] = file{plain: []byte(text)}
	}
	s.nameByContent()
	return s
}

func TestOnlyThePageAndTheEmbeddedScriptKeepTheirNamesAcrossReleases(t *testing.T) {
	old, fresh := release("old"), release("new")
	for name, f := range fresh {
		fixed := name == index || name == Script || name == LoaderScript
		if was, shared := old[name]; shared && !fixed && !bytes.Equal(was.plain, f.plain) {
			t.Errorf("%s has changed under one name", name)
		}
		s := &server{site{name: f.ready()}, peer, func(*http.Request, int) time.Duration { return 0 }}
		if caching := get(s, "/"+name).Header().Get("Cache-Control"); fixed != (caching == "no-cache") || fixed == strings.Contains(caching, "immutable") {
			t.Errorf("%s is served with %q", name, caching)
		}
		for reference := range strings.FieldsSeq(string(f.plain)) {
			reference, _, _ = strings.Cut(reference, "?")
			if _, found := fresh[path.Join(path.Dir(name), reference)]; path.Ext(reference) != "" && (!found || !contentName.MatchString(reference)) {
				t.Errorf("%s refers to %s", name, reference)
			}
		}
	}
}

func TestEveryBuiltFileIsNamedByItsContent(t *testing.T) {
	files, _ := load()
	for name := range files {
		if name != index && name != Script && name != LoaderScript && !contentName.MatchString(name) {
			t.Errorf("%s is not", name)
		}
	}
}
