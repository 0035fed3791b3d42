package issues

import (
	"fmt"
	"regexp"
	"strings"
)

// A topic is a section of the page.
type topic struct{ name, heading, preface string }

var topics = []topic{
	{"base", "The base", "These are the gaps in the promise that each viewer gets 99% of the base. The *cover* is the audience's total upload, divided by what it takes to send everyone the base."},
	{"arrivals", "Arrivals", ""},
	{"quality", "Quality and delay", ""},
	{"time", "A viewer's time", ""},
	{"origin", "The origin and its tools", ""},
	{"feed", "The feed", ""},
	{"loader", "The loader", ""},
	{"players", "Players", ""},
	{"sites", "Sites and providers", ""},
	{"relays", "Relays and the census", ""},
	{"strangers", "Strangers on the network", ""},
	{"hostile", "Hostile neighbours", ""},
	{"tests", "Tests that have failed on a busy machine", ""},
}

const preface = "<!-- Made by `make known-issues` from comments in the source. Edit those. -->" + `

# Known issues

This page lists every open bug. [The limits](limits.md) are what the design itself cannot do.

Each bug's name links to the file that records it. A Go test that is named here is expected to fail, always or at a recorded rate:
` + "to see the failure, run `LAYERMESH_SHOW_BUGS=1 go test -run NAME ./...`. A name such as `restart/tight` is a saved scenario,\n" +
	"which the tests keep from getting worse: run `scripts/compare --only restart/tight`. A bug with neither has no test yet.\n"

var journalEntry = regexp.MustCompile(`journal/[\w/-]+\.md(#[\w-]+)?`)

// Page returns the text of docs/known-issues.md.
func Page(issues []Issue) string {
	page := preface
	for _, t := range topics {
		var list strings.Builder
		for _, issue := range issues {
			if issue.Topic == t.name {
				list.WriteString(issue.item())
			}
		}
		if list.Len() > 0 {
			page += "\n" + strings.TrimSpace("## "+t.heading+"\n\n"+t.preface) + "\n\n" + list.String()
		}
	}
	return page
}

func (i Issue) item() string {
	item := fmt.Sprintf("- [%s](../%s): %s", i.ID, i.File, journalEntry.ReplaceAllString(i.Text, "[the journal](../$0)"))
	if i.Story != "" {
		item += " ([Background](../" + i.Story + "))"
	}
	if len(i.Tests) > 0 {
		item += "\n  Tests: `" + strings.Join(i.Tests, "`, `") + "`."
	}
	return item + "\n"
}
