//go:build linux

package main

import (
	gobuild "go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

var (
	testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Example|Fuzz)\w*)\((?:\w+ \*testing\.[TF])?\).*(?:\n(?:\t.*)?)*`)
	goTest       = regexp.MustCompile(`(?m)^\t.*\bgo test (.*)`)
	word         = regexp.MustCompile(`'[^']*'|"[^"]*"|\S+`)
	noPackage    = regexp.MustCompile(`^([._].+|testdata|node_modules)$`)
)

// command is what some run of `go test` selects.
type command struct {
	patterns, tags []string
	run, skip      *regexp.Regexp
}

func parseCommand(arguments string) (c command) {
	flags := map[string]string{"-skip": "^$"}
	words := word.FindAllString(arguments, -1)
	for i, w := range words {
		if strings.HasPrefix(w, "./") {
			c.patterns = append(c.patterns, w[2:])
		} else if i > 0 {
			flags[words[i-1]] = strings.ReplaceAll(strings.Trim(w, `'"`), "$$", "$")
		}
	}
	if len(c.patterns) == 0 {
		c.patterns = []string{flags["-C"]}
	}
	if flags["-list"] != "" {
		c.patterns = nil
	}
	c.tags = strings.Split(flags["-tags"], ",")
	c.run, c.skip = regexp.MustCompile(flags["-run"]), regexp.MustCompile(flags["-skip"])
	return c
}

func (c command) runs(file, test string) bool {
	folder := path.Dir(file)
	named := slices.ContainsFunc(c.patterns, func(pattern string) bool {
		parent, wild := strings.CutSuffix(pattern, "...")
		return folder == pattern || wild && strings.HasPrefix(folder+"/", parent)
	})
	return named && c.run.MatchString(test) && !c.skip.MatchString(test) && compiles(file, c.tags)
}

func compiles(file string, tags []string) bool {
	context := gobuild.Default
	context.BuildTags = tags
	match, _ := context.MatchFile(filepath.Join(root, path.Dir(file)), path.Base(file))
	return match
}

// inSuite reports whether `make test` runs the test with this text.
func inSuite(file, text string) bool {
	return slices.ContainsFunc(ruleFor(path.Dir(file)).builds, func(b *build) bool {
		skipsItself := b == race && strings.Contains(text, "known.Rate{")
		return !skipsItself && compiles(file, b.tags)
	})
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(root, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func testFiles(t *testing.T) (files []string) {
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && noPackage.MatchString(entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, "_test.go") {
			files = append(files, name)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files of tests: %v", len(files), err)
	}
	return files
}

func TestEveryTestRunsInSomeTarget(t *testing.T) {
	var commands []command
	makefiles, _ := fs.Glob(os.DirFS(root), "make/*.mk")
	for _, makefile := range append(makefiles, "Makefile") {
		for _, m := range goTest.FindAllStringSubmatch(read(t, makefile), -1) {
			commands = append(commands, parseCommand(m[1]))
		}
	}
	for _, file := range testFiles(t) {
		for _, m := range testFunction.FindAllStringSubmatch(read(t, file), -1) {
			if !inSuite(file, m[0]) && !slices.ContainsFunc(commands, func(c command) bool { return c.runs(file, m[1]) }) {
				t.Errorf("%s: no target of the Makefile runs %s", file, m[1])
			}
		}
	}
}

func TestATestThatACommandLeavesOutWouldBeCaught(t *testing.T) {
	const file = "internal/programs/web/e2e/season_test.go"
	for arguments, runs := range map[string]bool{
		`-tags browser,season -run ^TestSeason ./internal/programs/web/e2e`: true,
		`-C internal/programs/web/e2e -tags browser,season`:                 true,
		`-tags browser,season ./internal/...`:                               true,
		`-tags browser ./internal/programs/web/e2e`:                         false,
		`-tags browser,season ./internal/programs/web`:                      false,
		`-tags browser,season -run '^$$' -bench . ./...`:                    false,
		`-tags browser,season -skip Season ./...`:                           false,
		`-tags browser,season -list . ./...`:                                false,
	} {
		if parseCommand(arguments).runs(file, "TestSeasonOfTwoMatches") != runs {
			t.Errorf("go test %s: want %v", arguments, runs)
		}
	}
}
