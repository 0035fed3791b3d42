package web

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// firstVisit is a script that does not wait for the player's.
const firstVisit = "built/layermesh-visit.js"

// renamed lists the files that are named by their content, so that no cache can give one release another's.
// Each comes before those that refer to it. The bundler has already named whatever the script loads later.
var renamed = []string{peer, loaderPeer, "built/timer-worker.js", LoaderScript, Script, firstVisit, "hint.js", "page.js", "page.css"}

// contentName matches a name that is never used for other bytes.
var contentName = regexp.MustCompile(`-[0-9A-Z]{8,}\.\w+$`)

// site is the page's files, by their paths.
type site map[string]file

// nameByContent renames the files, and every reference to them. The scripts keep their own names too, for the sites that embed them.
func (s site) nameByContent() {
	for i, plain := range renamed {
		ext := path.Ext(plain)
		name := fmt.Sprintf("%s-%.6X%s", strings.TrimSuffix(plain, ext), sha256.Sum256(s[plain].plain), ext)
		s[name] = s[plain]
		if plain != Script && plain != LoaderScript {
			delete(s, plain)
		}
		for _, other := range slices.Concat(renamed[i+1:], []string{index}) {
			f := s[other]
			f.plain = bytes.ReplaceAll(f.plain, []byte(path.Base(plain)), []byte(path.Base(name)))
			s[other] = f
		}
	}
}

// nameOf returns what a file has been renamed to, or its plain name if it has not been.
func (s site) nameOf(plain string) string {
	for name := range s {
		if contentName.ReplaceAllString(name, path.Ext(name)) == plain && name != plain {
			return name
		}
	}
	return plain
}
