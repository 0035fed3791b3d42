package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"layermesh/internal/lab/causes"
)

// The two names that are neither a file nor a commit.
const (
	baseline    = "baseline"
	workingTree = "tree"
)

// side is one of the two versions: a program to run, or results that were saved.
type side struct {
	name, program string
	results       causes.Results
}

// open finds what a name stands for, and builds it in a folder under work if need be.
func open(ctx context.Context, name, work string) (s *side, err error) {
	s = &side{name: name, results: causes.Results{}}
	file, missing := os.Stat(name)
	switch {
	case name == baseline:
		s.results, err = causes.Read(causes.Baseline)
	case name == workingTree:
		s.program, err = causes.Build(ctx, ".", work)
	case missing != nil || file.IsDir():
		s.program, err = buildCommit(ctx, name, work)
	case file.Mode()&0o111 != 0:
		s.program, err = filepath.Abs(name)
	default:
		s.results, err = causes.Read(name)
	}
	return s, err
}

func buildCommit(ctx context.Context, commit, work string) (program string, err error) {
	dir, err := os.MkdirTemp(work, "")
	if err != nil {
		return "", err
	}
	archive := filepath.Join(dir, "source.tar")
	out, err := exec.CommandContext(ctx, "git", "archive", "--output", archive, "--end-of-options", commit).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%q is neither a file nor a commit: %s", commit, strings.TrimSpace(string(out)))
	}
	out, err = exec.CommandContext(ctx, "tar", "-xf", archive, "-C", dir).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("unpacking %s: %w: %s", commit, err, out)
	}
	return causes.Build(ctx, dir, dir)
}
