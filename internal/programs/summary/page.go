package summary

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"layermesh/internal/core/ladder"
	"layermesh/internal/network/programme"
)

// Signature is in every page, so that a command can tell one from a file of somebody's own.
const Signature = `<meta name="generator" content="layermesh summary">`

//go:embed page.html
var pageText string

var page = template.Must(template.New("").Funcs(template.FuncMap{"percent": Percent, "whole": whole}).Parse(pageText))

type tile struct{ Name, Figure string }

type table struct {
	Name string
	Rows [][]string
}

// WritePage writes a web page that needs no other file. It links to any matches that it is given.
func (s Summary) WritePage(w io.Writer, matches []programme.Match) error {
	all := s.row(s.Viewers)
	view := map[string]any{
		"S": s, "Carriers": s.carriers(), "Matches": matches,
		"Tiles":  []tile{{"Time with a picture", all[4]}, {"Time at the best quality", all[6]}, {"Bandwidth saved", s.savedShare()}, {"Peak audience", all[2]}, {"Minutes watched", all[3]}, {"Usual wait for a picture", all[5]}},
		"Tables": []table{s.table("Device", s.Devices), s.table("Connection", s.Networks), s.table("Route", s.Routes)},
	}
	var quality []part
	for j, share := range slices.Backward(s.quality()) {
		if share == 0 && (ladder.Layout{Kbps: s.LayersKbps}).Omits(j) {
			continue
		}
		name := fmt.Sprint("Layer ", j+1)
		if j == len(s.LayersKbps)-1 {
			name = "Best"
		} else if j == 0 {
			name = "Lowest"
		}
		quality = append(quality, part{name, amount(s.MinutesByLayers[j]) + " min", share})
	}
	if view["Quality"] = quality; len(s.Audience) > 1 && s.Peak > 0 {
		var line strings.Builder
		for i, p := range s.Audience {
			fmt.Fprintf(&line, "%.1f,%.1f ", 1000*float64(i)/float64(len(s.Audience)-1), 100-100*float64(p.Viewers)/float64(s.Peak))
		}
		first, last := s.Audience[0].At, s.Audience[len(s.Audience)-1].At
		view["Line"], view["Times"] = line.String(), []string{s.clock(first), s.clock(first.Add(last.Sub(first) / 2)), s.clock(last)}
	}
	return page.Execute(w, view)
}

func (s Summary) table(name string, kinds []Viewers) table {
	t := table{Name: name}
	for _, v := range kinds {
		t.Rows = append(t.Rows, s.row(v))
	}
	return t
}

// row returns the cells of a table, in the order of page.html's headings.
func (s Summary) row(v Viewers) []string {
	const unknown = "–"
	lit, wait, best, shared := unknown, unknown, unknown, unknown
	if v.Minutes+v.MinutesDark > 0 {
		lit = Percent(1 - v.dark())
	}
	if v.FirstPicture.Viewers > 0 {
		wait = fmt.Sprintf("%.1f s", max(v.FirstPicture.MedianS, 0.1))
	}
	if shares := v.quality(); shares != nil {
		best = Percent(shares[len(shares)-1])
	}
	if carriers := v.carriers(); carriers != nil {
		shared = Percent(carriers[0].Share)
	}
	return []string{kindNames[v.Kind][0], Percent(v.Minutes / max(s.Minutes, 1e-9)), whole(v.Peak), amount(v.Minutes), lit, wait, best, shared}
}
