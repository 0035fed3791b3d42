// Package issues gathers the open bugs from the source, and makes docs/known-issues.md from them.
//
// A bug is recorded once, in a comment beside its test, or beside the nearest test if it has none yet.
// The comment's first line is "Known issue ID (TOPIC): ...", and the record runs to the end of that paragraph.
// Its tests are those that package known marks with the id, and the saved scenarios
// that hold the record, or say "Shows known issue ID." or "Fails by known issue ID."
package issues

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Issue is one open bug.
type Issue struct {
	ID, Topic string
	Text      string   // what a user would see, and the steps if no test shows it
	File      string   // where it is recorded
	Tests     []string // Go tests, and saved scenarios as CAUSE/NAME
	Story     string   // its entry in the journal, if it has one
}

const savedScenarios = "scenarios/causes/"

var (
	record       = regexp.MustCompile(`(?m)^\s*(?://|#) Known issue (.*(?:\n[ \t]*(?://|#) \S.*)*)`)
	recordParts  = regexp.MustCompile(`^([\w-]+) \((\w+)\): (.+)$`)
	continuation = regexp.MustCompile(`\n[ \t]*(?://|#) `)
	shown        = regexp.MustCompile(`(?m)^# (?:Shows|Fails by) known issue ([\w-]+)\.$`)
	failsBy      = regexp.MustCompile(`(?m)^# Fails by known issue ([\w-]+)\.$`)
	testFunction = regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
	mark         = regexp.MustCompile(`known\.(?:Bug\(t, |Rate\{Bug: )"([\w-]+)"`)
	skipped      = regexp.MustCompile(`^([._].+|bin|testdata|node_modules)$`)
	source       = regexp.MustCompile(`\.(go|js|toml)$`)
)

// Gather reads a checkout. It fails if a bug is recorded twice, or if a test shows one that is not recorded.
func Gather(tree fs.FS) ([]Issue, error) {
	g := gathering{tests: map[string][]string{}}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && skipped.MatchString(entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !source.MatchString(name):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		g.readRecords(name, string(text))
		g.readMarks(name, string(text))
		return err
	})
	for i := range g.issues {
		issue := &g.issues[i]
		issue.Tests = g.tests[issue.ID]
		delete(g.tests, issue.ID)
		story := path.Join("journal/bugs", issue.ID+".md")
		if _, err := fs.Stat(tree, story); err == nil {
			issue.Story = story
		}
	}
	for id, tests := range g.tests {
		g.fault("%s shows %s, which no comment records", tests[0], id)
	}
	slices.SortFunc(g.issues, func(a, b Issue) int { return strings.Compare(strings.ToLower(a.ID), strings.ToLower(b.ID)) })
	return g.issues, errors.Join(append(g.faults, err)...)
}

// FailsBy returns the bug by which a saved scenario says that it breaks the promise of the base, or "".
func FailsBy(scenario []byte) string {
	if m := failsBy.FindSubmatch(scenario); m != nil {
		return string(m[1])
	}
	return ""
}

type gathering struct {
	issues []Issue
	tests  map[string][]string // by id
	faults []error
}

func (g *gathering) fault(format string, args ...any) {
	g.faults = append(g.faults, fmt.Errorf(format, args...))
}

func (g *gathering) readRecords(file, text string) {
	for _, m := range record.FindAllStringSubmatch(text, -1) {
		parts := recordParts.FindStringSubmatch(continuation.ReplaceAllString(m[1], " "))
		if parts == nil || !slices.ContainsFunc(topics, func(t topic) bool { return t.name == parts[2] }) {
			g.fault(`%s: begin the record with "Known issue ID (TOPIC): ", and take the topic from internal/lab/known/issues/page.go`, file)
			continue
		}
		id := parts[1]
		if i := slices.IndexFunc(g.issues, func(other Issue) bool { return other.ID == id }); i >= 0 {
			g.fault("%s is recorded in both %s and %s", id, g.issues[i].File, file)
			continue
		}
		g.issues = append(g.issues, Issue{ID: id, Topic: parts[2], Text: parts[3], File: file})
		g.addScenario(id, file)
	}
}

func (g *gathering) readMarks(file, text string) {
	for _, m := range shown.FindAllStringSubmatch(text, -1) {
		g.addScenario(m[1], file)
	}
	for _, function := range testFunction.FindAllStringSubmatch(text, -1) {
		for _, m := range mark.FindAllStringSubmatch(function[0], -1) {
			g.addTest(m[1], function[1])
		}
	}
}

func (g *gathering) addScenario(id, file string) {
	if name, saved := strings.CutPrefix(file, savedScenarios); saved {
		g.addTest(id, strings.TrimSuffix(name, ".toml"))
	}
}

func (g *gathering) addTest(id, test string) {
	if !slices.Contains(g.tests[id], test) {
		g.tests[id] = append(g.tests[id], test)
	}
}
