package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"layermesh/internal/lab/chart"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/report"
	"layermesh/internal/video/output"
)

type reportCmd struct {
	Dirs  []string `arg:"" name:"dir" help:"Folders that sim or swarm wrote."`
	Out   string   `placeholder:"FILE" help:"Where to write the page. The default is report.html in the record's folder, or in this one for a comparison."`
	Label []string `placeholder:"NAME" help:"A name for each record, in order. The default is its folder's."`
	SVG   string   `placeholder:"DIR" help:"Also write each chart to this folder, as an SVG file."`
}

func (c *reportCmd) Run(ctx context.Context, stdout io.Writer) error {
	labels, err := c.labels()
	if err != nil {
		return err
	}
	var runs []*report.Run
	for i, dir := range c.Dirs {
		r, err := record.Read(dir)
		if err != nil {
			return err
		}
		if runs = append(runs, report.Summarise(labels[i], r)); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if c.Out == "" {
		if c.Out = "report.html"; len(c.Dirs) == 1 {
			c.Out = filepath.Join(c.Dirs[0], c.Out)
		}
	}
	var page bytes.Buffer
	if err := report.Write(&page, runs); err != nil {
		return err
	}
	if err := c.save(stdout, c.Out, page.Bytes()); err != nil || c.SVG == "" {
		return err
	}
	for _, one := range report.Charts(runs) {
		if err := c.save(stdout, filepath.Join(c.SVG, one.Name+".svg"), []byte(one.SVG)); err != nil {
			return err
		}
	}
	return nil
}

// labels names the records as asked, or after their folders: by the whole path
// if the last part of it would not tell them apart.
func (c *reportCmd) labels() ([]string, error) {
	if len(c.Label) == len(c.Dirs) {
		return c.Label, nil
	} else if len(c.Label) > 0 {
		return nil, fmt.Errorf("--label names %d of %d records; name each of them, or none", len(c.Label), len(c.Dirs))
	}
	var names []string
	for _, dir := range c.Dirs {
		if slices.Contains(names, filepath.Base(dir)) {
			return c.Dirs, nil
		}
		names = append(names, filepath.Base(dir))
	}
	return names, nil
}

// fromReport is how a chart or a page begins. An article that has one pasted into it is somebody's own.
var fromReport = regexp.MustCompile(`^<svg [^>]*` + chart.Signature + `|^<!doctype html>(\s*<[^>]*>)*[^<]*layermesh report</title>`)

// save writes a file, and says so. It replaces only an earlier page or chart, and only once the new one is whole.
func (*reportCmd) save(stdout io.Writer, path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		was, _ := os.ReadFile(path)
		if !fromReport.Match(was) {
			return fmt.Errorf("%s is not from a report, and would be lost; move it, or choose another --out or --svg", path)
		}
	}
	if err := output.Replace(path, data); err != nil {
		return err
	}
	_, err := fmt.Fprintln(stdout, path)
	return err
}
