package tidy

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(path.Join(root, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func exists(name string) bool {
	_, err := os.Stat(path.Join(root, name))
	return err == nil
}

func glob(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		found, _ := fs.Glob(os.DirFS(root), pattern) // fails only on a malformed pattern
		names = append(names, found...)
	}
	return names
}

var (
	link       = regexp.MustCompile(`(?:\]\(|<img src=")([^)"#:]*)(?:#([^)"]*))?[)"]`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	unanchored = regexp.MustCompile(`[^\pL\pN_ -]`)
	sourceFile = regexp.MustCompile(`[\s\x60]((?:[\w-]+/)+\w+\.(?:go|js))\b(?: {2,}(\w+))?`)
)

// anchors returns the names by which a link can point at a document's headings.
func anchors(text string) (names []string) {
	for _, m := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(unanchored.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return names
}

func TestLinksInDocumentsLeadSomewhere(t *testing.T) {
	for _, doc := range glob("*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md") {
		for _, m := range link.FindAllStringSubmatch(read(t, doc), -1) {
			target, anchor := path.Join(path.Dir(doc), cmp.Or(m[1], path.Base(doc))), m[2]
			if !exists(target) || anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: nothing is at %s", doc, m[0])
			}
		}
	}
}

// The journal is left out, since it speaks of code that has been removed.
func TestCodeThatDocumentsNameIsThere(t *testing.T) {
	for _, doc := range glob("*.md", "docs/*.md", "docs/*/*.md") {
		for _, m := range sourceFile.FindAllStringSubmatch(read(t, doc), -1) {
			file, function := m[1], m[2]
			if !exists(file) {
				file = "internal/" + file
			}
			if !exists(file) || function != "" && !strings.Contains(read(t, file), " "+function+"(") {
				t.Errorf("%s: there is no %s %s", doc, m[1], function)
			}
		}
	}
}

func TestTheJournalsIndexesListEveryEntry(t *testing.T) {
	for _, entry := range glob("journal/*.md", "journal/*/*.md") {
		folder, name := path.Split(entry)
		if index := folder + "README.md"; entry != index && !strings.Contains(read(t, index), "]("+name+")") {
			t.Errorf("%s does not list %s", index, name)
		}
	}
}

var bugEntry = regexp.MustCompile(`^journal/(K|[a-z]+-)\d+\b`)

func TestEntriesAboutOneBugAreKeptApartFromDecisions(t *testing.T) {
	for _, entry := range glob("journal/*.md") {
		if bugEntry.MatchString(entry) {
			t.Errorf("%s belongs in journal/bugs", entry)
		}
	}
}
