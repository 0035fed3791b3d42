package main

import (
	"log/slog"
	"slices"
	"testing"
)

func TestAServerFindsItselfInEachListAndTakesNoOthersName(t *testing.T) {
	const a, b, here = "https://a.example.org", "https://b.example.org", "http://127.0.0.1:8082"
	type step struct{ listed, want []string }
	for story, c := range map[string]struct {
		flags portFlags
		steps []step
	}{
		"added later, on every interface": {portFlags{}, []step{{nil, nil}, {[]string{a, b}, nil}, {[]string{a, here, b}, []string{here}}}},
		"added later, by its name":        {portFlags{Host: "b.example.org"}, []step{{[]string{a}, nil}, {[]string{a, b}, []string{b}}}},
		"the only one, behind a proxy":    {portFlags{}, []step{{[]string{a}, []string{a}}, {[]string{a, b}, []string{a}}, {[]string{b}, []string{a}}}},
		"its successor, behind one":       {portFlags{}, []step{{[]string{b}, []string{b}}, {[]string{a}, []string{a}}}},
		"replaced":                        {portFlags{}, []step{{[]string{here}, []string{here}}, {[]string{a}, []string{here}}}},
		"told its address":                {portFlags{Address: b}, []step{{[]string{a}, nil}, {[]string{here, b}, []string{b}}}},
	} {
		// Of the names that it may guess, only a leads to it.
		l := locator{port: &c.flags, plain: trackerPort, log: slog.New(slog.DiscardHandler)}
		for _, s := range c.steps {
			if got := l.locate(s.listed, slices.Contains(l.own, a)); !slices.Equal(got, s.want) {
				t.Errorf("%s: of %v it took %v, and not %v", story, s.listed, got, s.want)
			}
		}
	}
}
